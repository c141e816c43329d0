#include "cli/revocations.h"

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "cli/output.h"
#include "net/entropy.h"
#include "seal/key_file.h"
#include "server/admin/ended_keys.h"

namespace tidelock::cli {
namespace {

using leases::Administer;
using server::EndedKeys;

// A lost rotation is repeated with a fresh key. The one that it issued may have leaked since.
std::optional<Administer> lost_change(const leases::Principal& principal,
                                      const std::vector<EndedKeys>& all) {
  std::optional<Millis> grace;
  for (const EndedKeys& ended : all) {
    if (ended.first != principal.first || ended.below <= principal.credential) continue;
    if (ended.below == EndedKeys::kAll) return Administer{principal.name, Administer::Remove{}};
    const server::DateTick left(
        ended.in_grace == principal.credential ? lead(ended.until, server::date_now()) : 0);
    grace = std::min(grace.value_or(Millis::max()), std::chrono::floor<Millis>(left));
  }
  if (!grace) return std::nullopt;
  return Administer{principal.name, Administer::Rotate{*grace, true, draw_serial()}};
}

leases::Principal expected_after(const Administer& request, const leases::Principal& before) {
  leases::Principal after = before;
  if (const auto* rotate = std::get_if<Administer::Rotate>(&request.change)) {
    after.previous = before.credential;
    after.credential = nopaxos::Credential{before.credential.value + 1};  // The least it can be.
    after.grace = rotate->grace;
  }
  return after;
}

EndedKeys ended_by(const Administer& request, const leases::Principal& after) {
  if (std::holds_alternative<Administer::Remove>(request.change)) return {after.first};
  const server::DateTick grace = after.grace;
  return {
      after.first, after.credential, after.previous, {server::date_now().value + grace.count()}};
}

// A key that has leaked must end even if this machine's disk is full.
bool try_to_record(const config::Config& config, const EndedKeys& ended) {
  try {
    server::record_ended_keys(config, ended);
    return true;
  } catch (const Error& error) {
    warn("tidelock: {}; so `accept-loss` could not repeat this change\n", error.what());
    return false;
  }
}

}  // namespace

// The date to a 64th of a second, so that a key from before a loss is always the lower.
leases::Serial draw_serial() {
  constexpr std::uint64_t kRandomRange = 1 << 10;
  const server::DateTick date(server::date_now().value);
  const std::uint64_t fraction = date % 1s * 64 / 1s;
  return leases::fresh_serial(
      static_cast<std::uint32_t>(date / 1s),
      static_cast<std::uint16_t>(fraction * kRandomRange + net::system_entropy() % kRandomRange));
}

Result<leases::Principal> end_keys(const config::Config& config, api::Administrator& admin,
                                   const Administer& request, const leases::Principal& before) {
  const EndedKeys intent = ended_by(request, expected_after(request, before));
  const bool noted = try_to_record(config, intent);
  Result<leases::Principal> changed = admin.change(request);
  if (!changed && changed.failure().code == Failure::Code::kUnknown) {
    if (noted) warn("tidelock: if this change was not made, a later `accept-loss` will make it\n");
    return changed;
  }
  if (changed) {
    const EndedKeys outcome = ended_by(request, changed.value());
    if ((noted && outcome == intent) || !try_to_record(config, outcome)) return changed;
  }
  try {
    if (noted) server::withdraw_ended_keys(config, intent);
  } catch (const Error& error) {
    if (!changed)
      warn("tidelock: {}; so a later `accept-loss` will make this change\n", error.what());
  }
  return changed;
}

std::string repeat_lost_revocations(const config::Config& config, Millis timeout) {
  std::string done;
  try {
    const std::vector<EndedKeys> all = server::read_ended_keys(config);
    if (all.empty()) return done;
    api::Administrator admin(config, seal::read_keyring(config.cluster_key), timeout);
    auto principals = admin.list();
    if (!principals) throw Error("{}", principals.failure().message);
    for (const leases::Principal& principal : principals.value()) {
      const std::optional<Administer> change = lost_change(principal, all);
      if (!change) continue;
      const Result<leases::Principal> changed = admin.change(*change);
      if (!changed) throw Error("{}", changed.failure().message);
      done += std::holds_alternative<Administer::Remove>(change->change)
                  ? fmt::format("{} was revoked again.\n", principal.name)
                  : fmt::format(
                        "{} was rotated again; get its key with `tidelock "
                        "write-principal-key`.\n",
                        principal.name);
    }
  } catch (const Error& error) {
    throw Error("{}not every revocation from this machine was repeated: {}", done, error.what());
  }
  return done;
}

}  // namespace tidelock::cli
