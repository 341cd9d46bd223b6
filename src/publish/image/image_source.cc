#include "publish/image/image_source.h"

#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <future>

#include "base/text.h"
#include "publish/archive_trailer.h"
#include "publish/image/image_selection.h"
#include "publish/image/runtime_files.h"
#include "publish/spool.h"
#include "publish/tar_source.h"
#include "publish/tuning.h"

namespace zenith {
namespace {

constexpr uint64_t kReadBytes = 256 * kKiB;
// Some builders end a layer right after its last file, without padding or an end marker.
constexpr uint64_t kLayerPaddingBytes = 3 * kTarBlockBytes;

using ByteConsumer = absl::FunctionRef<Status(std::string_view)>;

Status StreamFile(const SourceFile& file, ByteConsumer consume) {
  std::string buffer;
  for (uint64_t offset = 0; offset < file.size; offset += buffer.size()) {
    buffer.resize(std::min(kReadBytes, file.size - offset));
    ZENITH_RETURN_IF_ERROR(file.content->Read(offset, buffer));
    ZENITH_RETURN_IF_ERROR(consume(buffer));
  }
  return OkStatus();
}

// Returns kCancelled if the peer closes `socket` early.
Status SendFile(const SourceFile& file, FileDescriptor socket) {
  return StreamFile(file, [&](std::string_view bytes) -> Status {
    while (!bytes.empty()) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
      if (size < 0) return CancelledError("the decompressor has stopped");
      bytes.remove_prefix(size);
    }
    return OkStatus();
  });
}

Status DecompressStream(FileDescriptor stream, ByteConsumer consume) {
  ZENITH_ASSIGN_OR_RETURN(const auto input, ArchiveInput::Open(std::move(stream)));
  for (uint64_t offset = 0;;) {
    input->ReleaseBytesBefore(offset);
    ZENITH_ASSIGN_OR_RETURN(const std::string_view bytes, input->ReadNextBytes());
    if (bytes.empty()) return OkStatus();
    ZENITH_RETURN_IF_ERROR(consume(bytes));
    offset += bytes.size();
  }
}

// zlib reads from a descriptor, whereas `file` may be a range of an archive.
Status DecompressFile(const SourceFile& file, ByteConsumer consume) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return ErrnoError(errno, "create a socket pair");
  }
  auto sender = std::async(std::launch::async, SendFile, file, FileDescriptor(sockets[1]));
  const Status status = DecompressStream(FileDescriptor(sockets[0]), consume);
  const Status send_status = sender.get();
  return send_status.ok() || absl::IsCancelled(send_status) ? status : send_status;
}

// Verifies `layer`, and replaces a compressed layer.file with the plain archive.
Status UnpackLayer(ImageLayer& layer) {
  Hasher hasher;
  if (layer.file.size == 0 || IsPlainArchive(layer.file)) {
    ZENITH_RETURN_IF_ERROR(StreamFile(layer.file, [&](std::string_view bytes) {
      hasher.Update(bytes);
      return OkStatus();
    }));
  } else {
    const auto spool = std::make_shared<Spool>();
    uint64_t size = 0;
    ZENITH_RETURN_IF_ERROR(DecompressFile(layer.file, [&](std::string_view bytes) {
      hasher.Update(bytes);
      return spool->WriteAt(std::exchange(size, size + bytes.size()), bytes);
    }));
    ZENITH_RETURN_IF_ERROR(spool->Flush());
    layer.file = {spool, size};
  }
  if (hasher.Finish() == layer.uncompressed_hash) return OkStatus();
  return InvalidArgumentError("it does not match its digest in the image's configuration");
}

StatusOr<Image> LoadSelectedImage(FileFinder find_file, const ImageOptions& options,
                                  GeneratedLayer& runtime_layer) {
  try {
    ZENITH_ASSIGN_OR_RETURN(std::vector<ImageManifest> manifests, ListImages(find_file));
    ZENITH_ASSIGN_OR_RETURN(const ImageManifest manifest,
                            SelectImage(std::move(manifests), options));
    ZENITH_ASSIGN_OR_RETURN(Image image, LoadImage(find_file, manifest));
    ZENITH_ASSIGN_OR_RETURN(runtime_layer,
                            GenerateRuntimeLayer(image.execution_parameters, options.settings));
    if (!options.provenance.empty()) {
      runtime_layer.files.push_back({kProvenancePath, 0644, options.provenance});
    }
    return image;
  } catch (const nlohmann::json::exception& error) {
    return InvalidArgumentError("malformed image metadata: {}", error.what());
  }
}

}  // namespace

StatusOr<std::unique_ptr<Source>> OpenImageSource(FileFinder find_file,
                                                  const ImageOptions& options) {
  GeneratedLayer runtime_layer;
  StatusOr<Image> image = LoadSelectedImage(find_file, options, runtime_layer);
  if (!image.ok()) return InvalidArgumentError("cannot read the image: {}", image.status());
  std::vector<ImageLayer>& layers = image->layers;
  ZENITH_RETURN_IF_ERROR(
      RunInParallel(layers.size(), std::min(GetCoreCount(), publish_tuning::kMaxUnpackThreadCount),
                    [&](size_t index) {
                      ImageLayer& layer = layers[index];
                      return AddContext(UnpackLayer(layer), "layer " + Quote(layer.path));
                    }));
  ZENITH_ASSIGN_OR_RETURN(std::unique_ptr<TarSource> source, TarSource::Create());
  for (const ImageLayer& layer : layers) {
    ZENITH_RETURN_IF_ERROR(
        AddContext(source->LoadLayer(ArchiveInput::OpenPlainFile(layer.file, kLayerPaddingBytes)),
                   "layer " + Quote(layer.path)));
  }
  ZENITH_RETURN_IF_ERROR(AddContext(source->AddGeneratedLayer(std::move(runtime_layer)),
                                    "cannot add the image's configuration"));
  return source;
}

}  // namespace zenith
