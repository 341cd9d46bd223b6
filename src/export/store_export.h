#pragma once

#include "export/export_options.h"

namespace zenith {

// Creates or extends the store at `options.output_path`. Unless it is pruned, the store keeps its
// earlier paths and tags, at their present content too.
StatusOr<ExportResult> ExportStore(const ExportOptions& options);

}  // namespace zenith
