#include "leases/machine/ranges.h"

#include <absl/container/inlined_vector.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/overloaded.h"
#include "leases/admission/validation.h"
#include "leases/machine/lease_machine.h"
#include "leases/machine/reads.h"
#include "leases/operations/encode_result.h"
#include "leases/operations/events.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kClaimsPerPiece = 64;  // Looked at, whether or not they are listed.
constexpr std::size_t kNamesPrefetched = 32;

HolderRecord record_of(const Claim& claim, ByteView who) {
  const bool is_cordon = claim.stage == Stage::kCordon;
  return {.name = claim.name->text,
          .token = claim.token,
          .limit = is_cordon ? kCordonsLimit : claim.limit,
          .in_transfer = claim.is_ticket() || is_cordon,
          .revoked = claim.revoked,
          .value = claim.value.view(),
          .who = who};
}

// Reads a range of Subject::kNames or Subject::kHolders.
class NameScan {
 public:
  NameScan(const ReadRange& range, const State& state, PieceWriter& out)
      : range_(range), state_(state), out_(out) {}

  void run() {
    const ByteView after = range_.after;
    const ByteView first = lists_ ? after : after.substr(0, after.find('\0'));
    state_.tables.scan(std::max<ByteView>(range_.prefix, first), [&](const Name& name) {
      const ByteView text = name.text;
      if (!text.starts_with(range_.prefix) || is_beyond(text)) return false;
      if (const Claim* holder = name.holders.front()) prefetch_row(holder);
      found_.push_back(&name);
      return found_.size() < kNamesPrefetched || add_found();
    });
    if (!ended_ && add_found()) {
      out_.finish(range_.until.empty() ? kAfterAllNames : range_.until, false);
    }
  }

 private:
  [[nodiscard]] bool is_beyond(ByteView position) const {
    return !range_.until.empty() && position > range_.until;
  }

  // These return false once they have ended the answer.
  bool add_found() {
    for (const Name* name : found_) {
      if (const Claim* holder = name->holders.front()) holder->value.prefetch();
    }
    ended_ = !std::ranges::all_of(
        found_, [&](const Name* name) { return lists_ ? add_summary(*name) : add_holders(*name); });
    found_.clear();
    return !ended_;
  }

  bool add(ByteView position, const HolderRecord& record) {
    encoded_.clear();
    wire::put(encoded_, record);
    if (out_.add(position, encoded_)) return true;
    out_.stop();
    return false;
  }

  bool add_summary(const Name& name) {
    if (name.text.view() == range_.after) return true;
    const Now now = state_.clock.now;
    const auto* oldest = std::ranges::find_if(
        name.holders, [&](const Claim* holder) { return !holder->expired(now); });
    HolderRecord record{.name = name.text};
    if (oldest != name.holders.end() && remaining(**oldest, state_.claims, now) > 0ms) {
      record = record_of(**oldest, actor_of(**oldest, state_.claims, state_.audit));
      record.revoked = state_.claims.is_revoked(**oldest);
      record.remaining = remaining(**oldest, state_.claims, now);
      record.holder_count = static_cast<std::uint32_t>(name.live_holders(now));
    }
    if (name.wait_queue) record.waiter_count = static_cast<std::uint32_t>(name.wait_queue->size());
    if (const Claim* cordon = name.cordon()) record.cordon = cordon->value.view();
    const bool in_use = record.holder_count + record.waiter_count > 0 || record.cordon;
    if (in_use && !add(name.text, record)) return false;
    claims_seen_ += 1 + name.holders.size() - record.holder_count;
    if (claims_seen_ < kClaimsPerPiece * out_.most_pieces()) return true;
    out_.finish(name.text, true);
    return false;
  }

  // A holder that has expired is listed until the change that says so has been recorded.
  bool add_holders(const Name& name) {
    const auto* holder = name.holders.begin();
    if (name.text.view() <= range_.after) {
      holder = std::ranges::partition_point(name.holders, [&](const Claim* each) {
        set_holders_position(position_, name.text, each->token);
        return position_ <= range_.after;
      });
    }
    for (const Claim* cordon = name.cordon(); holder != name.holders.end() || cordon != nullptr;) {
      const bool is_cordons_turn =
          cordon != nullptr && (holder == name.holders.end() || cordon->token < (*holder)->token);
      const Claim& claim = is_cordons_turn ? *std::exchange(cordon, nullptr) : **holder++;
      set_holders_position(position_, name.text, claim.token);
      if (is_beyond(position_)) break;
      if (position_ > range_.after &&
          !add(position_, record_of(claim, state_.audit.describe(claim))))
        return false;
    }
    return true;
  }

  const ReadRange& range_;
  const State& state_;
  PieceWriter& out_;
  bool lists_ = range_.subject == Subject::kNames;
  bool ended_ = false;
  std::size_t claims_seen_ = 0;
  absl::InlinedVector<const Name*, kNamesPrefetched> found_;
  Bytes position_, encoded_;  // Kept for their capacity.
};

// False if the history does not go on from `after`.
bool read_changes(const State& state, std::span<const Bytes> prefixes, ByteView after,
                  ByteView until, PieceWriter& out) {
  const History& history = state.history;
  const Revision start =
      after.empty() ? history.newest() : resolve_start(state, revision_at(after));
  if (start < history.forgotten() || start > history.newest()) return false;
  const Revision end = until.empty() ? history.newest() : revision_at(until);
  history.read(prefixes, start, std::clamp(end, start, history.newest()), out);
  return true;
}

bool read_range(const ReadRange& range, const State& state, PieceWriter& out) {
  if (range.subject == Subject::kChanges) {
    return read_changes(state, {&range.prefix, 1}, range.after, range.until, out);
  }
  NameScan(range, state, out).run();
  return true;
}

RightsDigest digest_rights(State& state) {
  RightsDigest digest{state.registrar.loss().value};
  state.principals.rows().for_each([&](Position, const Account& account) {
    const bool in_grace = state.clock.now < account.grace_until;
    const std::array words{account.credential.value, in_grace ? account.previous.value : 0,
                           account.amendments};
    digest.value += XXH3_64bits(words.data(), sizeof words);
  });
  return digest;
}

}  // namespace

Revision resolve_start(const State& state, Revision after) {
  const History& history = state.history;
  const bool is_whole = state.registrar.loss() == Token{} && !state.past_limits.history_was_full &&
                        lead(history.newest(), history.forgotten()) < state.limits.max_changes &&
                        history.marks().empty();
  return is_whole && after == Revision{} ? history.forgotten() : after;
}

ByteView encode_answer(const ReadRange& range, const State& state, Bytes& out) {
  static const Bytes tag = wire::encode(Result(Piece{}).index());
  std::vector<Bytes> pieces;
  PieceWriter writer({1, nopaxos::kMaxOutputBody, tag}, {}, state.history.newest(), pieces);
  if (range.subject == Subject::kChanges && range.after.empty() && !range.until.empty() &&
      state.claims.gangs().may_owe_changes(range.prefix, revision_at(range.until))) {
    writer.finish(position_of(state.history.newest()), /*more=*/true);
    out = pieces.front();
  } else if (read_range(range, state, writer)) {
    out = pieces.front();
  } else {
    encode_result(Result(HistoryGone{state.history.forgotten(), state.history.newest()}), out);
  }
  return out;
}

void LeaseMachine::fetch(const nopaxos::Fetch& fetch, std::vector<Bytes>& pieces) {
  settle();
  State& state = *state_;
  const std::optional query = wire::decode<Query>(fetch.pull.query);
  const Account* account = state.principals.authenticate(fetch.caller.credential);
  if (!query || account == nullptr || state.config.version < nopaxos::kVersion2) return;
  const bool is_frontend = fetch.caller.connection == nopaxos::kFrontendsConnection;
  const Revision newest = state.history.newest();
  PieceWriter::Shape shape{std::clamp(fetch.pull.pieces, 1U, nopaxos::kMaxPieces)};
  if (state.config.version < nopaxos::kVersion4) shape.size = nopaxos::kPieceSize;
  const Overloaded answer{
      [&](const ReadRange& range) {
        if (find_problem(Request(range), state.limits)) return;
        if (!account->policy.allows(Right::kRead, range.prefix)) return;
        PieceWriter writer(shape, range.after, newest, pieces);
        read_range(range, state, writer);
      },
      [&](const ReadFeed& feed) {
        if (!is_frontend || feed.roots.size() > kMaxRoots) return;
        if (feed.after.size() > kRevisionPositionSize) return;
        const Bytes digest = wire::encode(digest_rights(state));
        shape.head = digest;
        PieceWriter writer(shape, feed.after, newest, pieces);
        // The feed may have been read from a follower that is further on.
        if (revision_at(feed.after) > newest) return writer.finish(feed.after, false);
        read_changes(state, feed.roots, feed.after, feed.until, writer);
      },
      [&](const ReadRights& read) {
        if (!is_frontend) return;
        Rights rights{read.credential, digest_rights(state), newest};
        if (const Account* owner = state.principals.authenticate(read.credential)) {
          rights.permits = owner->policy.permits;
        }
        pieces.push_back(wire::encode(rights));
      }};
  std::visit(answer, *query);
}

}  // namespace tidelock::leases
