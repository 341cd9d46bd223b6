#pragma once

#include "export/export_options.h"

namespace zenith {

enum class FileFormat { kTree, kSquashfs };

// Creates `options.output_path`, which must not exist, when all of it is durable. Until then the
// output and the fetched objects are in a directory beside it, from which a later call resumes.
StatusOr<ExportResult> ExportFiles(const ExportOptions& options, FileFormat format);

}  // namespace zenith
