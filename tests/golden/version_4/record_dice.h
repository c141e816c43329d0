// Random writes and reads of records and anchors, right and wrong.
#pragma once

#include "golden/dice.h"

namespace tidelock::leases {

class RecordDice : Dice {
 public:
  explicit RecordDice(Transcript& log) : Dice(log) {}

  // Several, for a commit in parts.
  std::vector<RecordWrite> writes() {
    const Bytes in = space();
    const std::uint64_t what = below(100);
    if (what < 60) return commit_to(in);
    if (what < 72) return {{in, RecordWrite::GrantAnchor{anchor(), Millis(below(5000))}}};
    if (what < 82) return {{in, RecordWrite::RenewAnchors{{anchor(), anchor()}}}};
    if (what < 86) return {{in, RecordWrite::RevokeAnchor{anchor()}}};
    if (what < 89) return {{in, RecordWrite::Compact{revision()}}};
    if (what < 95) return {{in, RecordWrite::Add{{bytes(), rate()}}}};
    if (what < 97) return {{in, RecordWrite::Set{bytes(), rate()}}};
    if (what < 98) return {{in, RecordWrite::Set{std::nullopt, rate()}}};
    return {finish(in, {.changes = {Commit::Delete{{"k", ""}}}}), {in, RecordWrite::Remove{}}};
  }

  RecordRead read() {
    const std::optional<std::uint16_t> prefix = one_in(3) ? std::nullopt : std::optional(below(3));
    const RecordRead::Keys keys{key(), prefix};
    const std::uint32_t offset = one_in(5) ? kSliceBytes : 0;
    const std::array<decltype(RecordRead::query), 4> queries{
        RecordRead::List{keys, one_in(2) ? RecordRevision{} : revision(), few(4) - 1, offset},
        RecordRead::Changes{keys, revision(), one_in(2) ? RecordRevision{} : revision(), offset},
        RecordRead::Describe{one_in(2) ? Bytes() : space()},
        RecordRead::ListAnchors{anchor(), one_in(2)}};
    return {space(), queries[below(queries.size())]};
  }

  void learn(const Result& result) {
    if (const auto* done = std::get_if<Committed>(&result))
      remember(revisions_, done->revision, 40);
  }

 private:
  Bytes space() { return std::array{"a/one", "a/one", "a/one", "b/two", "b/two", "c"}[below(6)]; }
  Bytes key() { return {'k', char('a' + below(3)), char('a' + below(6))}; }
  AnchorId anchor() { return {below(6)}; }
  RecordRevision revision() { return one_in(2) ? revisions_.back() : pick(revisions_); }
  std::uint64_t bytes() { return std::array{100, 4 << 10, 20 << 10, 1 << 20}[below(4)]; }
  std::uint32_t rate() { return one_in(3) ? few(20) : 20'000; }
  KeyRange keys() {
    if (!one_in(3)) return {key()};
    return {key(), one_in(3) ? Bytes() : key()};
  }

  static RecordWrite finish(const Bytes& space, const Commit& commit) {
    return {space, RecordWrite::Finish{{}, 0, wire::encode(commit)}};
  }

  std::vector<RecordWrite> commit_to(const Bytes& space) {
    Commit commit;
    while (one_in(3)) commit.guards.push_back({keys(), few(2) - 1, revision()});
    do {
      const Bytes value(below(one_in(8) ? 3000 : 40), 'v');
      const std::array<Commit::Change, 4> changes{
          Commit::Put{key(), value}, Commit::Put{key(), value}, Commit::Put{key(), value, anchor()},
          Commit::Delete{keys()}};
      commit.changes.push_back(changes[below(changes.size())]);
    } while (one_in(3));

    const UploadId upload{below(1000)};
    std::vector<RecordWrite> steps;
    std::uint8_t parts = 0;
    Bytes rest = wire::encode(commit);
    for (; rest.size() > kMaxCommitPart; rest.erase(0, kMaxCommitPart), ++parts) {
      if (one_in(12)) continue;  // This part is lost.
      steps.push_back({space, RecordWrite::Stage{upload, parts, rest.substr(0, kMaxCommitPart)}});
    }
    if (!one_in(20)) steps.push_back({space, RecordWrite::Finish{upload, parts, rest}});
    return steps;
  }

  std::deque<RecordRevision> revisions_{RecordRevision{}};
};

}  // namespace tidelock::leases
