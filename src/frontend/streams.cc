#include "frontend/streams.h"

#include <algorithm>

#include "leases/admission/validation.h"

namespace tidelock::frontend {
namespace {

using leases::Millis;
using leases::Revision;
using nopaxos::Pull;

constexpr std::size_t kMaxWatchers = 1 << 19;  // A principal gets half of what the others leave.
// Quiet watchers pull this often in all. So the fewer there are, the sooner each finds out that
// this frontend is gone.
constexpr std::size_t kQuietPullsPerSecond = 4000;
constexpr Millis kShortestPause = 200ms;
// A watcher of a busy prefix pulls once it has had no news for this many of its usual gaps.
constexpr int kGapsOfASilence = 4;
constexpr Rate kFetchesOfAPrincipal{.per_second = 5000, .burst = 500};
constexpr Rate kLatecomersServedSingly{.per_second = 50, .burst = 4};
constexpr Rate kRefusalsOfWatchers{.per_second = 200, .burst = 200};
constexpr Duration kPushPeriod = 20ms;  // A push is repeated after 1, 2, 4, 8 and 16 of these.
constexpr unsigned kLastPushPeriod = 16;
constexpr std::size_t kPiecesPerTurn = 64;  // Then the calls have their turn.
// The more watchers each round of changes wakes, the longer the feed gathers the next round.
constexpr Duration kRestPerWatcher = 400us;
constexpr int kLongestRest = 3;  // In heartbeat intervals.

bool may_read(const leases::Rights& rights, ByteView prefix) {
  return std::ranges::any_of(rights.permits, [&](const leases::Permit& permit) {
    return prefix.starts_with(permit.prefix);
  });
}

}  // namespace

// ---- From clients

bool Streams::is_pull(ByteView datagram) {
  static const char tag = wire::encode<nopaxos::ToFrontend>(Pull{}).front();
  return datagram.starts_with(tag);
}

bool Streams::on_pull(const nopaxos::Caller& caller, const Account& account,
                      RateLimit& connection_bucket, ByteView datagram, Instant now) {
  std::optional message = wire::decode<nopaxos::ToFrontend>(datagram);
  Pull* pull = message ? std::get_if<Pull>(&*message) : nullptr;
  if (pull == nullptr || caller.connection == nopaxos::kFrontendsConnection) return false;
  const std::optional query = wire::decode<leases::Query>(pull->query);
  const auto* range = query ? std::get_if<leases::ReadRange>(&*query) : nullptr;
  if (range == nullptr || pull->query.size() > nopaxos::kMaxRequestBody ||
      leases::find_problem(leases::Request(*range), {})) {
    return false;
  }
  if (draining_ || account.id == kStrangers || !uplink_.in_service(now)) return true;

  // Each piece counts as one unit of the connection's rate.
  const std::uint32_t rate = std::max(account.connection_rate, 1U);
  if (const Duration over = shares_.wait(caller.connection, connection_bucket, now); over > 0s) {
    send(caller.connection, {.id = pull->id, .wait = std::chrono::ceil<Millis>(over)});
    return true;
  }
  pull->pieces = std::clamp(std::min(pull->pieces, rate / 4), 1U, nopaxos::kMaxPieces);
  Watcher* watcher = find({caller.connection, pull->id.stream});
  const bool follows = range->subject == leases::Subject::kChanges && !range->after.empty();
  const bool watches = follows && range->until.empty();
  const std::uint32_t unpaid = watcher != nullptr ? std::exchange(watcher->unpaid, 0) : 0;
  const std::uint32_t cost = unpaid + (watches ? 1 : pull->pieces);
  connection_bucket.charge(rate, now, cost);
  shares_.charge(caller.connection, rate, cost, now);

  if (watcher != nullptr &&
      (watcher->credential != caller.credential || watcher->topic->prefix != range->prefix)) {
    remove(*std::exchange(watcher, nullptr));
  }
  if (watches) {
    watch(caller, *pull, *range, now);
  } else if (!follows || watcher == nullptr || !repair(*watcher, *pull, *range)) {
    pass_on(caller, *pull, now);
  }
  return true;
}

void Streams::watch(const nopaxos::Caller& caller, const Pull& pull, const leases::ReadRange& range,
                    Instant now) {
  const Watcher::Key key{caller.connection, pull.id.stream};
  Watcher* watcher = find(key);
  if (watcher == nullptr) watcher = add(key, caller.credential, range.prefix);
  if (watcher == nullptr) return hold_off(caller.connection, pull.id, now);
  if (pull.id.number <= watcher->pull) return;
  order_.splice(order_.end(), order_, watcher->in_order);
  watcher->expires_at = now + 2 * pause() + 1s;
  watcher->pull = pull.id.number;
  watcher->after = leases::revision_at(range.after);
  watcher->pieces = pull.pieces;
  watcher->stage = Watcher::Stage::kIdle;
  watcher->was_parked = false;
  watcher->unacknowledged = 0;
  Bytes().swap(watcher->backfilled);
  // "Nothing new" must not come from a feed that stands still. The watcher then needs a pull and a
  // read, and so has a change within `calm`.
  if (feed_.moved_at() < now - settings_.timing().calm / 2) {
    return hold_off(caller.connection, pull.id, now);
  }
  if (!feed_.covers(*watcher->topic, watcher->after)) return catch_up(*watcher, pull, now);
  watcher->is_far_behind = false;
  make_ready(*watcher);
}

void Streams::catch_up(Watcher& watcher, const Pull& pull, Instant now) {
  const nopaxos::Caller caller{watcher.key.first, watcher.credential};
  const ByteView prefix = watcher.topic->prefix;
  RateLimit& latecomers = tenants_[leases::principal_of(caller.credential)].latecomers;
  Duration wait = pause();
  if (prefix.size() > leases::kRootSize && watcher.after != Revision{} && !watcher.is_far_behind &&
      !latecomers.admit(kLatecomersServedSingly, now)) {
    backfill_.join({watcher.key, Bytes(prefix), watcher.after});
  } else if (pass_on(caller, pull, now)) {
    // A new pull makes the answer to this one useless, so a crowd outwaits the follower's queue.
    wait = 2 * kPushPeriod + feed_.timeout() + pause() / 16;
  }
  send(caller.connection, {.id = pull.id, .wait = std::chrono::ceil<Millis>(wait)});
}

void Streams::hold_off(nopaxos::ConnectionId connection, nopaxos::PullId id, Instant now) {
  send(connection, {.id = id, .wait = refusals_.admit(kRefusalsOfWatchers, now) ? 0ms : pause()});
}

bool Streams::repair(Watcher& watcher, const Pull& pull, const leases::ReadRange& range) {
  const Revision after = leases::revision_at(range.after);
  const Revision until = leases::revision_at(range.until);
  const Reader& reader = readers_.at(watcher.credential);
  if (until < after || until > feed_.position() || !feed_.covers(*watcher.topic, after) ||
      !knows_rights(reader) || !may_read(*reader.rights, range.prefix)) {
    return false;
  }
  const std::size_t pieces = std::min<std::size_t>(pull.pieces, kPiecesPerTurn / 4);
  leases::PieceWriter writer({pieces}, range.after, feed_.position(), pieces_);
  ChangeFeed::read(*watcher.topic, after, until, writer);
  send_pieces(watcher.key.first, pull.id);
  return true;
}

bool Streams::pass_on(const nopaxos::Caller& caller, const Pull& pull, Instant now) {
  Tenant& tenant = tenants_[leases::principal_of(caller.credential)];
  if (!tenant.fetches.admit(kFetchesOfAPrincipal, now)) return false;
  uplink_.fetch({caller, pull});
  return true;
}

// ---- The watchers

Watcher* Streams::find(const Watcher::Key& key) {
  const auto found = watchers_.find(key);
  return found == watchers_.end() ? nullptr : &found->second;
}

Watcher* Streams::add(const Watcher::Key& key, nopaxos::Credential credential, ByteView prefix) {
  Tenant& tenant = tenants_[leases::principal_of(credential)];
  if (watchers_.size() + tenant.watchers >= kMaxWatchers) return nullptr;
  ++tenant.watchers;
  ++readers_[credential].watchers;
  Watcher& watcher = watchers_[key];
  watcher.key = key;
  watcher.credential = credential;
  watcher.topic = &feed_.follow(prefix);
  watcher.in_topic = watcher.topic->watchers.insert(watcher.topic->watchers.end(), &watcher);
  watcher.in_order = order_.insert(order_.end(), &watcher);
  return &watcher;
}

void Streams::remove(Watcher& watcher) {
  --tenants_[leases::principal_of(watcher.credential)].watchers;
  if (--readers_.at(watcher.credential).watchers == 0) {
    readers_.erase(watcher.credential);
    std::erase(turns_, watcher.credential);
  }
  order_.erase(watcher.in_order);
  backfill_.leave(watcher.key);
  watcher.topic->watchers.erase(watcher.in_topic);
  if (watcher.topic->watchers.empty()) feed_.unfollow(*watcher.topic);
  watchers_.erase(Watcher::Key(watcher.key));
}

void Streams::make_ready(Watcher& watcher) {
  watcher.stage = Watcher::Stage::kReady;
  if (std::exchange(watcher.is_queued, true)) return;
  Reader& reader = readers_.at(watcher.credential);
  if (reader.ready.empty()) turns_.push_back(watcher.credential);
  reader.ready.push_back(watcher.key);
}

Millis Streams::pause() const {
  const Millis even(watchers_.size() * 1000 / kQuietPullsPerSecond);
  return std::clamp(even, kShortestPause, nopaxos::kLongestPullWait);
}

// ---- From the sequencer

void Streams::on_fetched(const nopaxos::Fetched& fetched, Instant now) {
  const nopaxos::Pulled& pulled = fetched.pulled;
  if (pulled.piece.size() > nopaxos::kPieceSize + sizeof(nopaxos::Slot)) return;
  if (fetched.connection != nopaxos::kFrontendsConnection) {
    if (Watcher* watcher = find({fetched.connection, pulled.id.stream})) ++watcher->unpaid;
    return send(fetched.connection, pulled);
  }
  if (pulled.id.stream == backfill_stream()) return backfill_.receive(pulled, now);
  if (pulled.id.stream != own_stream_ || watchers_.empty()) return;
  if (pulled.id.number == nopaxos::PullNumber{}) {
    std::optional rights = wire::decode<leases::Rights>(pulled.piece);
    const auto reader = rights ? readers_.find(rights->credential) : readers_.end();
    if (reader != readers_.end()) reader->second.rights = std::move(rights);
    return;
  }
  const Duration least = settings_.heartbeat_interval;
  feed_.receive(pulled, std::clamp<Duration>(woken_ * kRestPerWatcher, least, kLongestRest * least),
                now);
  if (pulled.last) woken_ = 0;
}

// ---- Answering

void Streams::advance(nopaxos::Agenda& agenda) {
  const Instant now = agenda.now();
  for (std::size_t left = kPiecesPerTurn; !order_.empty() && order_.front()->expires_at <= now;) {
    remove(*order_.front());
    if (--left > 0) continue;
    agenda.continue_at_once();
    break;
  }
  if (watchers_.empty()) return pushes_.clear();
  agenda.continue_by(feed_.advance(now, [&](auto number, auto pieces, leases::ReadFeed query) {
    fetch_own(number, pieces, leases::Query(std::move(query)));
  }));
  feed_.take_news([&](const ChangeFeed::Topic& topic) {
    for (Watcher* watcher : topic.watchers) {
      if (watcher->stage != Watcher::Stage::kParked) continue;
      make_ready(*watcher);
      ++woken_;
    }
  });
  advance_backfill(agenda);
  repeat_pushes(agenda);
  serve_ready(agenda);
}

void Streams::advance_backfill(nopaxos::Agenda& agenda) {
  if (feed_.position() == Revision{}) return;
  const auto fetch = [&](auto number, auto pieces, leases::ReadFeed query) {
    const Bytes encoded = wire::encode<leases::Query>(std::move(query));
    uplink_.fetch({{nopaxos::kFrontendsConnection, leases::kOperator},
                   {{backfill_stream(), number}, pieces, {}, encoded}});
  };
  const auto give = [&](const Backfill::Latecomer& latecomer, Bytes piece, bool is_full) {
    Watcher* watcher = find(latecomer.key);
    if (watcher == nullptr || watcher->stage != Watcher::Stage::kIdle ||
        watcher->after != latecomer.after || watcher->topic->prefix != latecomer.prefix) {
      return;
    }
    backfill_.leave(watcher->key);
    watcher->backfilled = std::move(piece);
    watcher->is_far_behind = is_full;
    make_ready(*watcher);
  };
  agenda.continue_by(backfill_.advance(feed_.position(), agenda.now(), fetch, give));
}

// So a change is shown only under the rights of a state that has that change.
bool Streams::knows_rights(const Reader& reader) const {
  return reader.rights &&
         (reader.rights->digest == feed_.rights() || reader.rights->newest > feed_.position());
}

// Keys take turns, a watcher at a time.
void Streams::serve_ready(nopaxos::Agenda& agenda) {
  std::size_t work = 0;
  for (std::size_t blocked = 0; blocked < turns_.size();) {
    if (work >= kPiecesPerTurn) return agenda.continue_at_once();
    const nopaxos::Credential credential = turns_.front();
    turns_.pop_front();
    Reader& reader = readers_.at(credential);
    if (knows_rights(reader)) {
      blocked = 0;
      Watcher* watcher = find(reader.ready.front());
      reader.ready.pop_front();
      const bool is_ours = watcher != nullptr && watcher->credential == credential;
      work += is_ours ? serve(*watcher, reader, agenda.now()) : 1;
    } else {
      ++blocked;
      if (agenda.every(kPushPeriod, reader.ask_at))
        fetch_own({}, 1, leases::ReadRights{credential});
    }
    if (!reader.ready.empty()) turns_.push_back(credential);
  }
}

// Returns the work that it took, in pieces.
std::size_t Streams::serve(Watcher& watcher, const Reader& reader, Instant now) {
  watcher.is_queued = false;
  if (watcher.stage != Watcher::Stage::kReady) return 1;
  watcher.stage = Watcher::Stage::kIdle;
  const auto [connection, stream] = watcher.key;
  const nopaxos::PullId id{stream, watcher.pull};
  if (!may_read(*reader.rights, watcher.topic->prefix) ||
      (watcher.backfilled.empty() && !feed_.covers(*watcher.topic, watcher.after)) ||
      feed_.position() == Revision{}) {
    send(connection, {.id = id, .last = true});
    return 1;
  }
  if (!watcher.backfilled.empty()) {
    send(connection, {.id = id, .last = true, .piece = watcher.backfilled});
    watcher.stage = Watcher::Stage::kPushed;
    pushes_.push_back({now + kPushPeriod, watcher.key, watcher.pull});
    return 1;
  }
  const Revision through = std::max(watcher.after, feed_.position());
  leases::PieceWriter writer({watcher.unacknowledged == 0 ? watcher.pieces : 1},
                             leases::position_of(watcher.after), through, pieces_);
  const auto gap = std::clamp<Duration>(now - watcher.news_at, 0s, nopaxos::kLongestPullWait);
  if (ChangeFeed::read(*watcher.topic, watcher.after, through, writer)) {
    watcher.news_at = now;
    watcher.usual_gap += (gap - watcher.usual_gap) / 4;
    send_pieces(connection, id);
    watcher.unpaid += pieces_.size() - 1;
    if (!watcher.was_parked) return pieces_.size();
    watcher.stage = Watcher::Stage::kPushed;
    pushes_.push_back({now + kPushPeriod, watcher.key, watcher.pull});
    return pieces_.size();
  }
  watcher.stage = Watcher::Stage::kParked;
  if (std::exchange(watcher.was_parked, true)) return 1;
  watcher.after = through;
  const auto silence = ceil<Millis>(kGapsOfASilence * std::max(watcher.usual_gap, gap));
  const Millis wait = std::clamp(silence, kShortestPause, pause());
  send(connection, {.id = id, .wait = wait, .piece = pieces_.front()});
  return 1;
}

// A parked watcher expects nothing, so only the frontend can notice that a push was lost.
void Streams::repeat_pushes(nopaxos::Agenda& agenda) {
  while (!pushes_.empty() && agenda.reached(pushes_.front().due_at)) {
    const Push push = pushes_.front();
    pushes_.pop_front();
    Watcher* watcher = find(push.key);
    if (watcher == nullptr || watcher->pull != push.pull ||
        watcher->stage != Watcher::Stage::kPushed || ++watcher->unacknowledged > kLastPushPeriod) {
      continue;
    }
    if (std::has_single_bit(watcher->unacknowledged)) {
      ++pushes_repeated_;
      make_ready(*watcher);
    } else {
      pushes_.push_back({agenda.now() + kPushPeriod, push.key, push.pull});
    }
  }
}

void Streams::fetch_own(nopaxos::PullNumber number, std::uint32_t pieces,
                        const leases::Query& query) {
  if (own_stream_ == nopaxos::StreamId{}) own_stream_ = {entropy_() | 1};
  uplink_.fetch({{nopaxos::kFrontendsConnection, leases::kOperator},
                 {{own_stream_, number}, pieces, {}, wire::encode(query)}});
}

void Streams::send(nopaxos::ConnectionId to, const nopaxos::Pulled& pulled) {
  datagram_.clear();
  wire::put(datagram_, nopaxos::ToClient(pulled));
  outlet_.to_client(to, datagram_);
  ++pieces_sent_;
}

void Streams::send_pieces(nopaxos::ConnectionId to, nopaxos::PullId id) {
  for (const Bytes& piece : pieces_) send(to, {id, &piece == &pieces_.back(), {}, piece});
}

void Streams::add_to(Stats& stats) const {
  stats.watchers = watchers_.size();
  stats.stream_datagrams = pieces_sent_;
  stats.pushes_repeated = pushes_repeated_;
}

}  // namespace tidelock::frontend
