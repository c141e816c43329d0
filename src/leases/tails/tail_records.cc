#include "leases/tails/tail_records.h"

#include <map>
#include <set>
#include <tuple>
#include <utility>

namespace tidelock::leases {

std::vector<DoubtedCommit> join_commits(std::span<const TailWrite> writes) {
  std::map<std::tuple<ByteView, UploadId, unsigned>, ByteView> parts;
  for (const TailWrite& each : writes) {
    if (const auto* stage = std::get_if<RecordWrite::Stage>(&each.write.step)) {
      parts[{each.write.space, stage->upload, stage->index}] = stage->part;
    }
  }
  std::vector<DoubtedCommit> commits;
  std::set<std::pair<ClientId, RequestNumber>> seen;
  for (const auto& [write, found_in, by, client, number, condition] : writes) {
    const auto* finish = std::get_if<RecordWrite::Finish>(&write.step);
    if (finish == nullptr || (client != ClientId{} && !seen.emplace(client, number).second))
      continue;
    Bytes encoded;
    unsigned joined = 0;
    for (; joined < finish->parts; ++joined) {
      const auto part = parts.find({write.space, finish->upload, joined});
      if (part == parts.end()) break;
      encoded += part->second;
    }
    const bool is_whole = joined == finish->parts;
    std::optional commit = is_whole ? wire::decode<Commit>(encoded + finish->rest) : std::nullopt;
    if (commit || !is_whole)
      commits.push_back({write.space, found_in, by, condition, std::move(commit)});
  }
  return commits;
}

}  // namespace tidelock::leases
