#pragma once

#include "export/export_options.h"

namespace zenith {

// Compares the directory `options.output_path`, a tree or a mounted image, with what an export with
// `options` writes, apart from owners and the times of directories and symlinks. Without
// `options.revision`, the revision is the one that the directory names. Fetches only catalogs, and
// writes nothing. Returns kDataLoss, with the first paths, if any entry differs.
StatusOr<ExportResult> VerifyTree(const ExportOptions& options);

}  // namespace zenith
