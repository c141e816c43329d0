#include "protocol/entry.h"

#include <xxhash.h>

#include <array>
#include <concepts>

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

std::uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

constexpr std::size_t kStampedIndex = 1;
static_assert(std::same_as<std::variant_alternative_t<kStampedIndex, Entry>, Stamped>);

Mark mark_after(Mark mark, std::size_t entry_index, std::uint64_t content) {
  const std::array<std::uint64_t, 3> link{mark.digest.value, entry_index, content};
  return {mark.slot.next(), {XXH3_64bits(link.data(), sizeof link)}};
}

}  // namespace

BatchHash batch_hash(ByteView batch) { return {hash_of(batch)}; }

ConfigEntry::ConfigEntry(ClusterConfig config)
    : config_(std::make_shared<const ClusterConfig>(std::move(config))) {}

void put(wire::Pen& out, const ConfigEntry& entry) { wire::put(out, entry.config()); }

void get(wire::Cursor& in, ConfigEntry& entry) {
  ClusterConfig config;
  wire::get(in, config);
  entry = std::move(config);
}

Prefix Prefix::extended_by_batch(BatchHash hash) const {
  Prefix longer = *this;
  longer.mark = mark_after(mark, kStampedIndex, hash.value);
  return longer;
}

Prefix Prefix::extended_by(const Entry& entry) const {
  if (const auto* stamped = std::get_if<Stamped>(&entry)) {
    return extended_by_batch(batch_hash(*stamped));
  }
  Prefix longer = *this;
  std::uint64_t content = 0;
  if (const auto* opened = std::get_if<Session>(&entry)) {
    content = hash_of(wire::encode(*opened));
    longer.session = *opened;
  } else if (const auto* config = config_in(entry)) {
    content = hash_of(wire::encode(*config));
  } else {
    longer.last_noop = mark.slot.next();
  }
  longer.mark = mark_after(mark, entry.index(), content);
  if (birth == Digest{} && std::holds_alternative<Session>(entry)) {
    longer.birth = longer.mark.digest;
  }
  return longer;
}

}  // namespace tidelock::nopaxos
