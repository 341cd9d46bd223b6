#include "cli/browse_options.h"
#include "cli/record_output.h"

namespace zenith {
namespace {

struct CatOptions {
  BrowseOptions browse;
  std::vector<std::string> paths;
};

Status RunCat(const CatOptions& options) {
  ZENITH_ASSIGN_OR_RETURN(const auto browser, OpenBrowser(options.browse));
  ZENITH_ASSIGN_OR_RETURN(const EntryPtr root, LoadSelectedRoot(*browser, options.browse));
  ZENITH_RETURN_IF_ERROR(browser->ReadFiles(root, options.paths, WriteOutput));
  return FlushOutput();
}

const CommandRegistration kRegistration(
    "cat", "Print published files, verified, without a mount", [](Command& command) {
      auto options = std::make_shared<CatOptions>();
      AddBrowseSourceOptions(command, options->browse);
      command.AddOption("PATH", options->paths, "Files in the repository").SetRequired();
      AddRevisionOptions(command, options->browse);
      command.AddExample("zenith cat http://replica:8000 sw/latest/VERSION --trust root.pub");
      command.AddExample("zenith cat /sw VERSION --revision 41");
      command.SetAction([options] { return RunCat(*options); });
    });

}  // namespace
}  // namespace zenith
