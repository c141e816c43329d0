#include "api/ranges.h"

#include "api/translate.h"
#include "leases/operations/events.h"

namespace tidelock::api {
namespace {

Holder holder_in(const leases::HolderRecord& record) {
  Holder holder{record.token.value, record.remaining, record.limit,
                record.in_transfer, record.revoked,   std::string(record.value)};
  set_actor(holder, leases::decode_actor(record.who));
  return holder;
}

Change change_in(const leases::ChangeRecord& record, ByteView encoded) {
  static_assert(static_cast<int>(Change::Kind::kUncordoned) ==
                static_cast<int>(leases::Event::kLast));
  const leases::ChangeView& change = record.change;
  const leases::Actor actor = leases::decode_actor(record.who);
  const auto circumstances = leases::circumstances_in(encoded).value_or(leases::Circumstances{});
  return {change.revision.value,     static_cast<Change::Kind>(event_of(change)),
          std::string(change.name),  change.token.value,
          replaced_by(change).value, std::string(change.value),
          to_public(actor),          actor.in_gang,
          actor.value_only,          circumstances.preempted,
          circumstances.unrenewed,   leases::is_revoked_end(encoded)};
}

void add_record(std::vector<NameInfo>& names, const leases::HolderRecord& record) {
  if (names.empty() || names.back().name != record.name) {
    names.push_back({std::string(record.name), record.holder_count, record.waiter_count});
  }
  NameInfo& info = names.back();
  const bool is_cordon = record.limit == leases::kCordonsLimit;
  if (is_cordon || record.cordon) info.cordon = record.cordon.value_or(record.value);
  if (is_cordon || record.token == leases::Token{}) return;
  info.holders.push_back(holder_in(record));
  info.holder_count = std::max<unsigned>(info.holder_count, info.holders.size());
}

std::size_t count_records(ByteView records) {
  std::size_t count = 0;
  leases::for_each_record(records, [&](ByteView) { ++count; });
  return count;
}

}  // namespace

Changes changes_in(const leases::Piece& piece) {
  Changes result{.through = leases::revision_at(piece.through).value};
  leases::for_each_record(piece.records, [&](ByteView encoded) {
    if (const std::optional record = leases::decode_change(encoded)) {
      result.changes.push_back(change_in(*record, encoded));
    }
  });
  return result;
}

Page page_in(const leases::Piece& piece) {
  Page page;
  if (piece.through < leases::kAfterAllNames) page.after = piece.through;
  page.names.reserve(count_records(piece.records));
  leases::for_each_record(piece.records, [&](ByteView encoded) {
    if (const std::optional record = leases::decode_holder(encoded))
      add_record(page.names, *record);
  });
  return page;
}

std::vector<NameInfo> names_in(std::span<const client::HolderCopy::Block> blocks, ByteView prefix) {
  const bool is_one_name = prefix.ends_with('\0');
  if (is_one_name) prefix.remove_suffix(1);
  std::size_t records = 0;
  for (const auto& block : blocks) records += count_records(*block);
  std::vector<NameInfo> names;
  names.reserve(is_one_name ? 1 : records);
  for (const auto& block : blocks) {
    leases::for_each_record(*block, [&](ByteView encoded) {
      const std::optional record = leases::decode_holder(encoded);
      if (record && (is_one_name ? record->name == prefix : record->name.starts_with(prefix))) {
        add_record(names, *record);
      }
    });
  }
  return names;
}

}  // namespace tidelock::api
