// The part of Fleet that writes records.
#include "fleet.h"

namespace tidelock::leases::fuzzer {

Bytes Fleet::key() {
  const std::uint64_t index = dice_.below(mix_.keys);
  return Bytes(index % 16 == 15 ? 1000 : 1, 'k') + std::to_string(index);
}

KeyRange Fleet::key_range() {
  KeyRange range{key()};
  if (dice_.one_in(3)) range.end = dice_.one_in(3) ? Bytes() : key();
  if (range.end && !range.end->empty() && *range.end < range.from)
    std::swap(*range.end, range.from);
  return range;
}

// Mostly one that the space keeps, and else one just beyond either end.
RecordRevision Fleet::revision_in(const Bytes& space) {
  const auto found = std::get<Spaces>(state().records.read({space, RecordRead::Describe{}})).spaces;
  if (found.empty() || dice_.one_in(4)) return {};
  return {found[0].floor.value + dice_.below(lead(found[0].revision, found[0].floor) + 3) - 1};
}

void Fleet::write_record(Ask ask, RecordWrite operation) {
  dice_.one_in(12) ? write_with_key(std::move(ask), std::move(operation))
                   : write(std::move(ask), std::move(operation));
}

void Fleet::write_records() {
  const Bytes in = space();
  const std::uint64_t percent = dice_.below(100);
  if (percent < 10) return manage_space(in);
  if (percent >= 35) return commit(in);
  const Ask ask = blank();
  if (percent < 13) return write_record(ask, {in, RecordWrite::Compact{revision_in(in)}});
  if (percent < 25) {
    const Millis ttl = dice_.one_in(50) ? 1h : 1ms + dice_.millis(mix_.ttl_range);
    return write_record(ask, {in, RecordWrite::GrantAnchor{anchor(), ttl}});
  }
  if (percent < 32) return write_record(ask, {in, RecordWrite::RenewAnchors{{anchor(), anchor()}}});
  write_record(ask, {in, RecordWrite::RevokeAnchor{anchor()}});
}

void Fleet::manage_space(const Bytes& space) {
  const SpaceQuota quota{kLeastSpaceBytes << dice_.below(12),
                         dice_.one_in(3) ? 1 + dice_.small(3000) : 1'000'000};
  const std::uint64_t kind = dice_.below(5);
  if (kind < 2) return write_record({}, {space, RecordWrite::Add{quota}});
  if (kind == 2) return write_record({}, {space, RecordWrite::Set{quota.bytes, quota.rate}});
  if (kind == 3) {  // Otherwise the removal is mostly refused.
    for (AnchorId id{1}; id.value < 7; ++id)
      write_record({}, {space, RecordWrite::RevokeAnchor{id}});
    const Commit delete_all{{}, {Commit::Delete{{"", Bytes()}}}};
    write_record({}, {space, RecordWrite::Finish{{}, 0, wire::encode(delete_all)}});
  }
  write_record({}, {space, RecordWrite::Remove{}});
}

void Fleet::commit(const Bytes& space) {
  Commit commit;
  for (auto left = dice_.one_in(4) ? dice_.below(3) : 0; left > 0; --left)
    commit.guards.push_back({key_range(), dice_.small(3), revision_in(space)});
  const bool is_bulk = dice_.one_in(40);
  const AnchorId anchored = dice_.coin() ? anchor() : AnchorId{};
  std::set<Bytes> keys;
  for (auto left = dice_.below(is_bulk ? 900 : 4); left > 0; --left) {
    if (!is_bulk && dice_.one_in(4)) {
      commit.changes.emplace_back(Commit::Delete{key_range()});
      continue;
    }
    const Bytes put = is_bulk ? fmt::format("k{}", dice_.below(3000)) : key();
    const std::size_t size = dice_.below(is_bulk ? 8 : dice_.one_in(60) ? 66'000 : 100);
    if (!keys.insert(put).second) continue;
    commit.changes.emplace_back(Commit::Put{put, Bytes(size, 'a' + dice_.below(9)), anchored});
  }

  const Ask ask = blank();
  const UploadId upload{dice_.below(4)};
  Bytes rest = wire::encode(commit);
  std::uint8_t parts = 0;
  for (; rest.size() > kMaxCommitPart && parts < kMaxCommitParts; ++parts) {
    if (!dice_.one_in(300))
      write_record(ask, {space, RecordWrite::Stage{upload, parts, rest.substr(0, kMaxCommitPart)}});
    rest.erase(0, kMaxCommitPart);
  }
  const bool is_abandoned = parts > 0 && dice_.one_in(8);
  if (!is_abandoned) write_record(ask, {space, RecordWrite::Finish{upload, parts, rest}});
}

}  // namespace tidelock::leases::fuzzer
