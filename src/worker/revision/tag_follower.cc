#include "worker/revision/tag_follower.h"

#include <algorithm>

#include "base/logging.h"
#include "store/export_reader.h"
#include "worker/revision/index_lookup.h"

namespace zenith {

Status TagFollower::Start() {
  if (const Status status = LoadRecord(); !status.ok()) {
    if (!options_.start_from_record) return status;
    LogWarning("the record of tag {} is unreadable: {}", Quote(options_.tag), status);
  }
  if (!options_.start_from_record) AdoptRecordedWithdrawal();
  const bool is_offline = !tracker_.GetLastContactTime();
  if (options_.start_from_record || (is_offline && GetRevision().number != 0)) {
    // No job may start on a withdrawn revision before the first Update.
    const auto tagged = LookUpState(catalogs_.local_reader(), tracker_.GetManifest()->manifest);
    const MutexLock lock(mutex_);
    if (tagged.ok()) tag_state_ = tagged;
    return OkStatus();
  }
  Update(/*may_advance=*/true);
  const auto adopted = tracker_.GetManifest();
  if (const uint64_t exported_number = GetExportedNumber(adopted->manifest);
      exported_number != 0 && exported_number < GetRevision().number) {
    return FailedPreconditionError(
        "the store's highest revision is {0}, and a mount never goes back from {1}; export "
        "revision {1} or later, or delete {2}",
        exported_number, GetRevision().number,
        Quote(state_.GetFollowedDirectory(adopted->manifest)));
  }
  if (!NeedsUpdate() && GetRevision().number != 0) UpdateRoot().IgnoreError();
  return GetRevision().number != 0 ? OkStatus() : CheckTag(/*live_number=*/0);
}

void TagFollower::AdoptRecordedWithdrawal() {
  const uint64_t number = GetRevision().number;
  if (number == 0) return;
  for (const MountRecord& other : state_.LoadOtherRecords()) {
    const auto tagged = LookUpState(catalogs_.local_reader(), other.adopted->manifest);
    if (tagged.ok() && tagged->revision.number < number && tagged->HasWithdrawn(number))
      tracker_.Adopt(*other.adopted).IgnoreError();
  }
}

uint64_t TagFollower::GetExportedNumber(const Manifest& manifest) const {
  const auto index = options_.tag == kExportTag ? options_.store->GetIndex() : nullptr;
  if (index == nullptr) return 0;
  const auto next = index->revisions.upper_bound(manifest.revision);
  return next == index->revisions.begin() ? 0 : std::prev(next)->first;
}

StatusOr<TagFollower::TagState> TagFollower::LookUpState(const TreeReader& reader,
                                                         const Manifest& manifest) const {
  TagState state;
  if (options_.tag == kExportTag) {
    const uint64_t number = GetExportedNumber(manifest);
    if (number == 0) return UnavailableError("the store's index has not been read");
    ZENITH_ASSIGN_OR_RETURN(state.revision, LookUpRevision(reader, manifest, number));
    return state;
  }
  ZENITH_ASSIGN_OR_RETURN(state.revision, LookUpTag(reader, manifest, options_.tag));
  ZENITH_ASSIGN_OR_RETURN(const TagHistory history,
                          LookUpTagHistory(reader, manifest, options_.tag));
  state.highest_number = history.highest_revision;
  state.lost_number = FindLostMove(manifest, history.changed_by);
  return state;
}

uint64_t TagFollower::FindLostMove(const Manifest& manifest, uint64_t changed_by) const {
  MutexLock lock(mutex_);
  const ManifestPtr recorded = recorded_manifest_;
  lock.unlock();
  if (recorded == nullptr || recorded->manifest.revision >= manifest.revision) return 0;
  const TreeReader& reader = catalogs_.local_reader();
  const auto history = LookUpTagHistory(reader, recorded->manifest, options_.tag);
  // A revision that descends from the recorded one has that change of the tag, or a later one.
  if (!history.ok() || history->changed_by <= changed_by) return 0;
  return LookUpTag(reader, recorded->manifest, options_.tag).value_or(Revision()).number;
}

Status TagFollower::LoadRecord() {
  ZENITH_ASSIGN_OR_RETURN(const FollowedRecord record,
                          state_.LoadFollowed(*tracker_.GetManifest()));
  if (record.number == 0) return OkStatus();
  // Another pilot, or a mount of an earlier version, may share the record.
  const uint64_t max_own_number = options_.switches_automatically ? tracker_.GetRevision().number
                                                                  : options_.live_revision_number;
  if (options_.start_from_record && record.number > max_own_number &&
      record.number > options_.live_revision_number) {
    return OkStatus();
  }
  const auto revision =
      LookUpRevision(catalogs_.local_reader(), record.manifest->manifest, record.number);
  const MutexLock lock(mutex_);
  recorded_number_ = record.number;
  recorded_manifest_ = record.manifest;
  revision_ = revision.value_or(Revision());
  return OkStatus();
}

std::optional<TagFollower::Step> TagFollower::Update(bool may_advance) {
  const MutexLock update_lock(update_mutex_);
  const ManifestPtr manifest = tracker_.GetManifest();
  const uint64_t export_number = GetExportedNumber(manifest->manifest);
  // A restarted daemon serves before its first poll has read the store's index.
  if (options_.tag == kExportTag && options_.start_from_record && export_number == 0)
    return std::nullopt;
  const TreeReader& reader = catalogs_.blocking_reader();
  StatusOr<TagState> tagged = LookUpState(reader, manifest->manifest);
  MutexLock lock(mutex_);
  const uint64_t recorded_number = recorded_number_;
  const uint64_t followed_number = revision_.number;
  // A tag may name revision 0, which no record can hold.
  const bool is_first_step = !IsResolved(revision_) && followed_number == 0 && recorded_number == 0;
  // Before Advance, which would otherwise make the previous result look like a tag that went back.
  if (tagged.ok()) tag_state_ = tagged;
  lock.unlock();

  StatusOr<Revision> next = tagged.ok() ? StatusOr<Revision>(tagged->revision) : tagged.status();
  if (IsConclusive(tagged.status()) && followed_number < recorded_number &&
      next.value_or(Revision()).number < recorded_number) {
    next = LookUpRevision(reader, manifest->manifest, recorded_number);
  }
  const bool has_step =
      next.ok() && (next->number > followed_number || is_first_step) && !FindVoidedRevision();
  if (has_step && may_advance) {
    if (const Status status = Advance(manifest, *next); !status.ok())
      tagged = UnavailableError("{}", status);
  }
  const MutexLock result_lock(mutex_);
  updated_manifest_ = IsConclusive(tagged.status()) ? manifest : nullptr;
  updated_export_number_ = export_number;
  // An outage does not undo the withdrawal of a revision.
  const bool is_withdrawn =
      tag_state_ && tag_state_->ok() && (*tag_state_)->revision.number < recorded_number_;
  if (updated_manifest_ != nullptr || !is_withdrawn) tag_state_ = std::move(tagged);
  if (!has_step || may_advance) return std::nullopt;
  return Step{manifest, *next};
}

Status TagFollower::ApplyStep(const Step& step) {
  const MutexLock update_lock(update_mutex_);
  if (const Revision followed = GetRevision();
      step.revision.number <= followed.number && (followed.number != 0 || IsResolved(followed))) {
    return OkStatus();
  }
  return Advance(step.manifest, step.revision);
}

Status TagFollower::RestoreRecord(const TreeReader& reader) {
  const MutexLock update_lock(update_mutex_);
  MutexLock lock(mutex_);
  const ManifestPtr manifest = recorded_manifest_;
  const uint64_t number = recorded_number_;
  lock.unlock();
  if (manifest == nullptr) return OkStatus();
  ZENITH_ASSIGN_OR_RETURN(const uint64_t stored_number,
                          state_.LoadFollowedNumber(manifest->manifest));
  Status status = LookUpRevision(reader, manifest->manifest, number).status();
  if (stored_number != 0) return OkStatus();
  const bool has_cached_objects = IsResolved(GetRevision());
  if (status.ok()) return state_.WriteFollowed({number, manifest}, has_cached_objects);
  // Garbage collection may have removed the index of `manifest`.
  const ManifestPtr adopted = tracker_.GetManifest();
  ZENITH_ASSIGN_OR_RETURN(const Revision listed, LookUpRevision(reader, adopted->manifest, number));
  return listed == GetRevision() && !FindVoidedRevision()
             ? state_.WriteFollowed({number, adopted}, has_cached_objects)
             : status;
}

Status TagFollower::UpdateRoot() {
  const ManifestPtr manifest = tracker_.GetManifest();
  const Revision followed = GetRevision();
  ZENITH_ASSIGN_OR_RETURN(
      const Revision current,
      LookUpRevision(catalogs_.blocking_reader(), manifest->manifest, followed.number));
  return current == followed ? OkStatus() : Advance(manifest, current);
}

Status TagFollower::CheckCacheRecord() const {
  return AddContext(state_.CheckFollowedRecord(), "cannot record tag " + Quote(options_.tag));
}

Status TagFollower::Advance(const ManifestPtr& manifest, const Revision& revision) {
  ZENITH_RETURN_IF_ERROR(catalogs_.WaitForObject(revision.root).status());
  const Revision followed = GetRevision();
  if (IsResolved(followed)) tracker_.catalog_renewer().RenewCatalogs(followed.root, revision.root);
  ZENITH_RETURN_IF_ERROR(state_.SaveFollowed({revision.number, manifest}, IsResolved(followed)));
  tracker_.revision_log().AddRevision(revision, manifest);
  LogInfo("following tag {} to revision {}", Quote(options_.tag), revision.number);
  const MutexLock lock(mutex_);
  recorded_number_ = revision.number;
  recorded_manifest_ = manifest;
  revision_ = revision;
  return OkStatus();
}

Revision TagFollower::GetRevision() const {
  const MutexLock lock(mutex_);
  return revision_;
}

bool TagFollower::NeedsUpdate() const {
  const ManifestPtr manifest = tracker_.GetManifest();
  const MutexLock lock(mutex_);
  return manifest != updated_manifest_ ||
         GetExportedNumber(manifest->manifest) != updated_export_number_;
}

Status TagFollower::CheckTag(uint64_t live_number) const {
  const MutexLock lock(mutex_);
  if (!tag_state_) return OkStatus();
  const std::string context = "cannot follow tag " + Quote(options_.tag);
  if (const Status& status = tag_state_->status(); !status.ok()) {
    return IsConclusive(status) ? FailedPreconditionError("{}: {}", context, status)
                                : UnavailableError("{}: {}", context, status);
  }
  const TagState& state = **tag_state_;
  const uint64_t min_number = std::max(recorded_number_, live_number);
  if (state.revision.number >= min_number) return OkStatus();
  const std::string message = fmt::format(
      "{0}: it names revision {1}, and a mount never goes back from {2}; move the tag to revision "
      "{2} or later",
      context, state.revision.number, min_number);
  return {
      state.HasWithdrawn(min_number) ? StatusCode::kOutOfRange : StatusCode::kFailedPrecondition,
      message};
}

std::optional<uint64_t> TagFollower::FindVoidedRevision() const {
  const ManifestPtr manifest = tracker_.GetManifest();
  const MutexLock lock(mutex_);
  const bool is_voided =
      recorded_manifest_ != nullptr &&
      CompareManifests(*manifest, *recorded_manifest_) == ManifestOrder::kVoidsCurrent;
  return is_voided ? std::optional(recorded_number_) : std::nullopt;
}

}  // namespace zenith
