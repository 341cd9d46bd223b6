#pragma once

#include "base/file_system.h"
#include "export/squashfs/table_encoder.h"

namespace zenith::squashfs {

// Reads `image` from its superblock on, as a mount would, and compares each name, attribute and
// content hash with the tree of `root`. It uses none of the writer's positions. Returns kDataLoss
// with the path of a difference.
Status VerifyImage(File& image, const Inode& root);

}  // namespace zenith::squashfs
