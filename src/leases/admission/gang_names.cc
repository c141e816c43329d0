#include "leases/admission/gang_names.h"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <array>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

Problem in_gang_size(std::size_t size) {
  if (size > 0 && size <= kMaxGang) return {};
  return fmt::format("{} names were given; a gang has 1 to {}", size, kMaxGang);
}

// The first eight bytes of the SHA-256 of the names, each followed by a space.
std::uint64_t digest_of(const std::vector<Bytes>& names) {
  Bytes all;
  for (const Bytes& name : names) all.append(name).push_back(' ');
  std::array<unsigned char, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const unsigned char*>(all.data()), all.size());
  return wire::Cursor({reinterpret_cast<const char*>(hash.data()), hash.size()}).fixed();
}

}  // namespace

void pack_name(Bytes& packed, ByteView previous, ByteView name) {
  const std::size_t shared = shared_length(previous, name);
  wire::Pen pen(packed);
  wire::put(pen, shared);
  wire::put(pen, name.substr(shared));
}

std::optional<std::vector<Bytes>> unpack_names(ByteView packed) {
  std::vector<Bytes> names;
  for (wire::Cursor in(packed); !in.rest().empty();) {
    const ByteView previous = names.empty() ? ByteView() : ByteView(names.back());
    const std::uint64_t shared = in.varint();
    const ByteView rest = in.take(in.varint());
    if (!in.ok() || shared > previous.size() || names.size() == kMaxPartNames) return std::nullopt;
    Bytes name = Bytes(previous.substr(0, shared)).append(rest);
    if (name <= previous) return std::nullopt;
    names.push_back(std::move(name));
  }
  return names;
}

Problem plan_gang(std::vector<Bytes> names, GangPlan& plan) {
  if (Problem problem = in_gang_size(names.size())) return problem;
  for (const Bytes& name : names) {
    if (Problem problem = find_problem_in_name(name)) return problem;
  }
  std::ranges::sort(names);
  if (const auto twice = std::ranges::adjacent_find(names); twice != names.end()) {
    return fmt::format("the name {} is given twice; give each once", *twice);
  }
  plan = {{digest_of(names)}, static_cast<std::uint32_t>(names.size()), {{}}};
  for (std::uint32_t index = 0; index < plan.size; ++index) {
    GangStep::Add& part = plan.parts.back();
    const std::size_t before = part.names.size();
    pack_name(part.names, index > 0 ? ByteView(names[index - 1]) : ByteView(), names[index]);
    if (part.names.size() <= kMaxPartBytes && index - part.first < kMaxPartNames) continue;
    part.names.resize(before);
    pack_name(plan.parts.emplace_back(GangStep::Add{index}).names, {}, names[index]);
  }
  return {};
}

Problem in_gang_step(const GangStep& step, const Limits& limits) {
  if (const auto* begin = std::get_if<GangStep::Begin>(&step.step)) {
    if (begin->wait >= 0ms && begin->wait <= limits.max_wait) return in_gang_size(begin->size);
    return fmt::format("the wait is {} ms; it must be from 0 to {} ms", begin->wait.count(),
                       limits.max_wait.count());
  }
  const auto* add = std::get_if<GangStep::Add>(&step.step);
  if (add == nullptr) return {};
  const std::optional names = unpack_names(add->names);
  if (!names || names->empty()) {
    return fmt::format("a part of a gang must have 1 to {} names, in rising order", kMaxPartNames);
  }
  for (const Bytes& name : *names) {
    if (Problem problem = find_problem_in_name(name)) return problem;
  }
  return {};
}

}  // namespace tidelock::leases
