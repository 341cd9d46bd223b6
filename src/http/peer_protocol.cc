#include "http/peer_protocol.h"

#include "base/byte_stream.h"
#include "format/object_ref.h"

namespace zenith {
namespace {

constexpr std::chrono::milliseconds kMaxWaitTime = 2 * kAnnouncementInterval;

}  // namespace

std::string EncodeAnnouncement(const Announcement& announcement) {
  ByteWriter writer;
  writer.WriteVarint(announcement.port);
  writer.WriteVarint(std::min(announcement.wait_time, kMaxWaitTime).count());
  writer.WriteVarint(announcement.objects.size());
  for (const ObjectKey object : announcement.objects) writer.WriteVarint(object);
  return writer.TakeBytes();
}

StatusOr<Announcement> DecodeAnnouncement(std::string_view bytes) {
  ByteReader reader(bytes);
  Announcement announcement;
  announcement.port = static_cast<uint16_t>(reader.ReadVarint(UINT16_MAX));
  announcement.wait_time = std::chrono::milliseconds(reader.ReadVarint(kMaxWaitTime.count()));
  announcement.objects.resize(reader.ReadVarint(kMaxAnnouncedObjects));
  for (ObjectKey& object : announcement.objects) object = reader.ReadVarint();
  if (!reader.IsFullyConsumed() || announcement.port == 0) {
    return InvalidArgumentError("malformed announcement of {} bytes", bytes.size());
  }
  return announcement;
}

std::string EncodeInventoryUpdate(const InventoryUpdate& update) {
  ByteWriter writer;
  writer.WriteVarint(update.end_index);
  writer.WriteVarint(update.entries.size());
  for (const InventoryEntry& entry : update.entries) {
    writer.WriteVarint(entry.object);
    writer.WriteVarint(entry.range.offset);
    writer.WriteVarint(entry.range.size);
  }
  return writer.TakeBytes();
}

StatusOr<InventoryUpdate> DecodeInventoryUpdate(std::string_view bytes) {
  ByteReader reader(bytes);
  InventoryUpdate update;
  update.end_index = reader.ReadVarint();
  update.entries.resize(reader.ReadVarint(kMaxInventoryEntries));
  for (InventoryEntry& entry : update.entries) {
    entry.object = reader.ReadVarint();
    entry.range.offset = reader.ReadVarint(kMaxObjectBytes);
    entry.range.size = reader.ReadVarint(kMaxObjectBytes);
  }
  if (!reader.IsFullyConsumed()) {
    return DataLossError("malformed inventory of {} bytes", bytes.size());
  }
  return update;
}

}  // namespace zenith
