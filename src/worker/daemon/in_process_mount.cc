#include "worker/daemon/in_process_mount.h"

#include "base/logging.h"
#include "worker/fuse/mount_point.h"

namespace zenith {

StatusOr<std::unique_ptr<InProcessMount>> InProcessMount::Start(Client* client,
                                                                const Revision& revision,
                                                                MountServerOptions options) {
  ZENITH_ASSIGN_OR_RETURN(SharedStateFile state_file, SharedStateFile::Create());
  SharedState& state = state_file.state();
  ZENITH_ASSIGN_OR_RETURN(FileDescriptor device, MountFileSystem(options.mount_point, {}));
  ZENITH_ASSIGN_OR_RETURN(state.device_number, GetDeviceNumber(options.mount_point));
  std::unique_ptr<InProcessMount> mount(
      new InProcessMount(options.mount_point, std::move(state_file), std::move(device)));
  mount->server_ = std::make_unique<MountServer>(client, revision, mount->device_.get(), &state,
                                                 std::move(options));
  return mount;
}

void InProcessMount::RestartServer(Client* client, MountServerOptions options) {
  server_.reset();
  SharedState& state = state_file_.state();
  server_ = std::make_unique<MountServer>(client, state.nodes.GetLiveRevision(), device_.get(),
                                          &state, std::move(options));
}

InProcessMount::~InProcessMount() {
  const Status status = UnmountFileSystem(mount_point_, state_file_.state().device_number);
  if (!status.ok()) LogWarning("{}", status);
}

}  // namespace zenith
