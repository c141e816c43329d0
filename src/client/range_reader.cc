#include "client/range_reader.h"

#include <algorithm>
#include <utility>

namespace tidelock::client {
namespace {

using leases::Piece;
using leases::ReadRange;
using nopaxos::StreamId;

constexpr Duration kIdleStreamLasts = 2s;
constexpr Duration kRestAfterNothing = 5ms;  // A follower keeps no pull open.
constexpr unsigned kSilencesBeforeARead = 3;
constexpr std::uint32_t kFirstPagePieces = 16;

void append(Piece& to, const Piece& piece) {
  to.records += piece.records;
  to.through = piece.through;
  to.newest = std::max(to.newest, piece.newest);
  to.more = piece.more;
}

// A follower ends each piece with the slot of the state that it has read.
nopaxos::Slot slot_of(const nopaxos::Pulled& pulled) {
  const std::size_t size = pulled.piece.size();
  return {wire::Cursor(pulled.piece.substr(size - std::min(size, sizeof(nopaxos::Slot)))).fixed()};
}

}  // namespace

RangeReader::RangeReader(Client& client) : client_(client) {
  client_.connection().on_pulled(std::bind_front(&RangeReader::on_pulled, this));
}

RangeReader::~RangeReader() { client_.connection().on_pulled({}); }

void RangeReader::pull(nopaxos::PullId id, std::uint32_t pieces, nopaxos::Slot floor,
                       ReadRange range) {
  const bool overlaps = range.until.empty() && !listings_.contains(id.stream);
  client_.connection().pull(
      {id, pieces, floor, wire::encode<leases::Query>(std::move(range)), overlaps});
}

// ---- Streams

RangeReader::Stream* RangeReader::find(StreamId id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

bool RangeReader::may_go_on(StreamId id, const Timeout& timeout) const {
  const Stream& stream = streams_.at(id);
  return stream.floor_revision >= timeout.not_before &&
         (stream.range.subject != leases::Subject::kNames ||
          fresh_scans_.contains({stream.range.prefix, id}));
}

// Two scans at one position cannot be told apart. So once a scan begins, no call gets the names
// that an older stream has read ahead.
void RangeReader::add_scan(StreamId id, const Bytes& prefix, bool may_be_new) {
  if (may_be_new) {
    fresh_scans_.erase(fresh_scans_.lower_bound({prefix, {}}),
                       fresh_scans_.lower_bound({prefix, id}));
  }
  fresh_scans_.emplace(prefix, id);
}

void RangeReader::forget(StreamId id) {
  if (!fresh_scans_.empty()) fresh_scans_.erase({streams_.at(id).range.prefix, id});
  streams_.erase(id);
}

StreamId RangeReader::next(ReadRange range, const Timeout& timeout, Instant now,
                           ReplyHandler on_reply) {
  StreamId id;
  // The latest, so a caller that goes on from within its handler gets its own stream.
  auto [first, end] = idle_.equal_range(wire::encode(range));
  if (first != end && may_go_on(std::prev(end)->second, timeout)) {
    id = (--end)->second;
    idle_.erase(end);
  } else {
    Stream& stream = streams_[id = ++last_stream_];
    if (range.subject == leases::Subject::kNames) add_scan(id, range.prefix, first == end);
    stream.ready.through = range.after;
    stream.range = std::move(range);
    stream.timer.emplace(client_.connection().schedule(), [this, id](Instant at) { step(id, at); });
  }
  Stream& stream = streams_.at(id);
  stream.on_reply = std::move(on_reply);
  stream.timeout = timeout;
  stream.confirmed = false;
  // A read that is out began too early to end this call.
  stream.arrivals += stream.reading ? 1 : 0;
  stream.timer->set(now);
  return id;
}

void RangeReader::hurry(StreamId call, Instant now) {
  Stream* stream = find(call);
  if (stream == nullptr || !stream->on_reply) return;
  stream->timeout.until = std::min(stream->timeout.until, now);
  if (!stream->reading) read(call, *stream, now);
}

void RangeReader::stop_waiting(Instant now) {
  for (auto& [id, stream] : streams_) hurry(id, now);
  for (auto& [id, listing] : listings_) {
    listing.pulls_again = false;
    listing.timer->set(now);
  }
}

void RangeReader::step(StreamId id, Instant now) {
  Stream& stream = streams_.at(id);
  if (!stream.on_reply) {
    const auto [first, end] = idle_.equal_range(wire::encode(stream.range));
    idle_.erase(std::find_if(first, end, [&](const auto& each) { return each.second == id; }));
    return forget(id);
  }
  std::optional<nopaxos::PullNumber> sent;
  const auto send = [&](const leases::Puller::Wanted& wanted) {
    sent = wanted.number;
    pull({id, wanted.number}, wanted.pieces, stream.floor.value_or(nopaxos::Slot{}),
         {stream.range.subject, stream.range.prefix, Bytes(wanted.after), Bytes(wanted.until)});
  };
  Instant next = stream.puller.advance(now, send);
  // A crowd that gets no answer must pull no more often than when it is quiet.
  if (sent && stream.puller.silences() >= kSilencesBeforeARead) {
    stream.puller.rest(*sent, now + std::max(stream.puller.timeout(), stream.pause));
    next = stream.puller.advance(now, send);
  }
  const bool flows =
      stream.floor && !stream.refused && stream.puller.silences() < kSilencesBeforeARead;
  const bool ends = now >= stream.timeout.until && flows && !stream.timeout.ends_with_read;
  if (ends || stream.confirmed || !stream.ready.records.empty() ||
      stream.ready.through == leases::kAfterAllNames) {
    return deliver(id, stream, now);
  }
  // An ordinary read finds a frontend that works, or says what is wrong. It also makes progress.
  const Instant read_at = std::min(stream.timeout.until, flows ? kNever : stream.read_at);
  if (!stream.reading && now >= read_at) read(id, stream, now);
  if (!stream.reading) next = std::min(next, read_at);
  stream.timer->set(next);
}

void RangeReader::deliver(StreamId id, Stream& stream, Instant now) {
  Piece piece = std::exchange(stream.ready, {.through = stream.ready.through});
  piece.after = std::exchange(stream.range.after, piece.through);
  idle_.emplace(wire::encode(stream.range), id);
  stream.timer->set(now + kIdleStreamLasts);
  std::exchange(stream.on_reply,
                {})({.outcome = Outcome::kDone, .result = std::move(piece), .ended = now});
}

void RangeReader::read(StreamId id, Stream& stream, Instant now) {
  stream.reading = true;
  ReadRange range{stream.range.subject, stream.range.prefix, stream.ready.through};
  const bool is_last = now >= stream.timeout.until;
  // All the watchers of a frontend that has died come here. An empty range costs next to nothing.
  if (std::exchange(stream.was_heard, false) && !stream.refused && !is_last)
    range.until = range.after;
  const auto take = [=, this, arrivals = stream.arrivals](const Reply& reply) {
    Stream* still = find(id);
    if (still == nullptr) return;
    still->reading = false;
    if (!still->on_reply) return;
    still->timer->set(reply.ended);
    if (const auto* piece = reply.as<Piece>()) {
      if (still->arrivals != arrivals) return;
      take_in(*still, *piece, reply);
      if (!range.until.empty()) still->puller.forget_silences();
      still->confirmed = is_last;
    } else if (reply.abandoned ||
               (still->ready.through == range.after && still->ready.records.empty())) {
      const ReplyHandler tell = std::move(still->on_reply);
      forget(id);
      tell(reply);
    }
  };
  client_.read(range, now, take);
}

// The stream has had no record since the read began, though it may have moved on.
void RangeReader::take_in(Stream& stream, const Piece& piece, const Reply& reply) {
  const Instant now = reply.ended;
  if (piece.through > stream.ready.through) append(stream.ready, piece);
  stream.read_at = piece.more ? now : now + std::max(stream.timeout.interval, stream.pause);
  // A pull from the earlier position would bring the same changes again.
  stream.puller.start_after(stream.ready.through);
  if (!stream.floor)
    stream.puller.expect_round_trip(std::min<Duration>(now - reply.first_sent, 100ms));
  stream.floor = client_.connection().answered_slot();
  stream.floor_revision = piece.newest;
  stream.refused = false;
}

void RangeReader::on_pulled(const nopaxos::Pulled& pulled, Instant now) {
  const auto [id, number] = pulled.id;
  if (const auto listing = listings_.find(id); listing != listings_.end()) {
    return on_page(id, listing->second, pulled, now);
  }
  Stream* stream = find(id);
  if (stream == nullptr) return;
  stream->was_heard = true;
  const Duration wait = std::min(pulled.wait, nopaxos::kLongestPullWait);
  if (std::optional piece = leases::decode_piece(pulled.piece)) {
    // Names must not come from a follower whose history the cluster has left.
    if (stream->range.subject != leases::Subject::kChanges &&
        piece->newest < stream->floor_revision)
      return;
    const bool is_in_vain = pulled.last && !piece->more && piece->records.empty();
    if (!stream->puller.receive(pulled, std::move(*piece), now)) return;
    if (is_in_vain) stream->puller.rest(number, now + kRestAfterNothing);
    if (wait > 0s) stream->pause = wait;
    while (const std::optional next = stream->puller.take()) {
      stream->arrivals += next->records.empty() ? 0 : 1;
      append(stream->ready, *next);
    }
  } else if (wait == 0s) {
    stream->refused |= stream->puller.postpone(number, kNever, now);
  }
  if (wait > 0s) stream->puller.postpone(number, now + wait, now);
  if (stream->on_reply) stream->timer->set(now);
}

// ---- Pages

// The read gives the first piece, and a floor. If there is more, one pull reads the page anew.
void RangeReader::list(const leases::List& list, Instant now, ReplyHandler on_reply) {
  const ReadRange range{leases::Subject::kNames, list.prefix, list.after};
  client_.read(range, now, [this, range, on_reply = std::move(on_reply)](const Reply& reply) {
    const auto* piece = reply.as<Piece>();
    if (piece == nullptr || !piece->more) return on_reply(reply);
    const StreamId id = ++last_stream_;
    Listing& listing = listings_[id];
    listing.range = range;
    listing.floor = client_.connection().answered_slot();
    listing.first = reply;
    listing.page.through = range.after;
    listing.on_reply = on_reply;
    listing.timer.emplace(client_.connection().schedule(),
                          [this, id](Instant at) { step_listing(id, at); });
    listing.timer->set(reply.ended);
  });
}

void RangeReader::step_listing(StreamId id, Instant now) {
  Listing& listing = listings_.at(id);
  if (std::exchange(listing.pulls_again, false)) {
    pull({id, ++listing.pull}, listing.range.after.empty() ? kFirstPagePieces : page_pieces_,
         listing.floor, listing.range);
    const Duration took = listing.first.ended - listing.first.first_sent;
    return listing.timer->set(now + 10ms + 2 * std::min<Duration>(took, 250ms));
  }
  Reply reply = std::move(listing.first);
  if (listing.pieces > 0) reply.result = std::move(listing.page);
  reply.ended = now;
  const ReplyHandler tell = std::move(listing.on_reply);
  listings_.erase(id);
  tell(reply);
}

// The page ends at the first piece that is lost, since a later pull would show a later moment.
void RangeReader::on_page(StreamId id, Listing& listing, const nopaxos::Pulled& pulled,
                          Instant now) {
  if (pulled.id.number != listing.pull || listing.pulls_again) return;
  if (pulled.wait > 0ms && listing.pull.value == 1 && listing.pieces == 0) {
    listing.pulls_again = true;
    return listing.timer->set(now + std::min<leases::Millis>(pulled.wait, 1s));
  }
  const std::optional piece = leases::decode_piece(pulled.piece);
  if (piece && piece->after < listing.page.through) return;  // A copy.
  // A pull that the network repeats is answered twice.
  const bool follows = piece && piece->after == listing.page.through &&
                       (listing.pieces == 0 ? piece->newest >= listing.first.as<Piece>()->newest
                                            : slot_of(pulled) == listing.slot);
  if (follows) {
    append(listing.page, *piece);
    listing.slot = slot_of(pulled);
    ++listing.pieces;
    if (!pulled.last) return;
  }
  if (listing.page.more) {
    page_pieces_ = std::clamp((page_pieces_ + 4 * listing.pieces) / 2, 8U, nopaxos::kMaxPieces);
  }
  step_listing(id, now);
}

}  // namespace tidelock::client
