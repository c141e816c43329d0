#include "leases/machine/snapshot.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tidelock::leases {
namespace {

// More than a client with every result in flight, each as long as can be.
constexpr std::size_t kMaxRecord = 2 * kWideWindow * nopaxos::kMaxOutputBody;

constexpr std::size_t kChangesSkimmed = 4096;  // Before they are forgotten.
constexpr std::size_t kRowsAtOnce = 32;
constexpr std::size_t kPiece = 16 << 10;
constexpr std::size_t kMostDigested = 15 << 20;  // At once. Each time starts threads.
constexpr std::size_t kDigestedPerClaim = 32;    // About a third of its record.

void each_side_rows(State& state, const auto& use) {
  state.each_side_table([&](auto& side) {
    use(side.rows());
    return true;
  });
}

void save(Bytes& out, State& state) {
  nopaxos::put_snapshot_config(out, state.config);
  if (state.config.version >= nopaxos::kVersion2) wire::put(out, state.past_limits);
  wire::put(out, RecordKind::kHeader);
  wire::put(out, SnapshotHeader{.now = state.clock.now,
                                .highest_reading = state.clock.highest_reading,
                                .revision = state.registrar.revision(),
                                .last_client = state.clients.last_id(),
                                .last_principal = state.principals.last_id(),
                                .claims = state.claims.rows().shape(),
                                .clients = state.clients.rows().shape(),
                                .principals = state.principals.rows().shape(),
                                .forgotten = state.history.forgotten(),
                                .newest = state.history.newest(),
                                .grants_from = state.registrar.grants_from(),
                                .loss = state.registrar.loss()});
  if (state.clock.now.in_doubt()) {
    wire::put(out, RecordKind::kDoubt);
    wire::put(out, state.clock.doubt);
  }
  if (!state.principals.rival_times().empty()) {
    wire::put(out, RecordKind::kRivalTimes);
    wire::put(out, state.principals.rival_times());
  }
  if (state.receipts.rows().shape().end > 0) {
    wire::put(out, RecordKind::kReceiptShapes);
    wire::put(out, state.receipts.rows().shape());
    wire::put(out, state.receipts.forgotten().shape());
  }
  if (state.groups.rows().shape().end > 0) {
    wire::put(out, RecordKind::kGroupShape);
    wire::put(out, state.groups.rows().shape());
  }
  if (!state.history.marks().empty()) {
    wire::put(out, RecordKind::kHistoryMarks);
    wire::put(out, state.history.marks());
  }
  if (state.config.version >= nopaxos::kVersion2) {
    wire::put(out, RecordKind::kWitness);
    wire::put(out, state.witness.state());
  }
  state.each_side_table([&]<class Side>(Side& side) {
    if (side.rows().shape().end == 0) return true;
    wire::put(out, RecordKind::kSideShape);
    wire::put(out, Side::Row::kSideTable);
    wire::put(out, side.rows().shape());
    return true;
  });
  if (state.registrar.ended_ttl() == Millis{}) return;
  wire::put(out, RecordKind::kEndedTtl);
  wire::put(out, state.registrar.ended_ttl());
}

void save(Bytes& out, const History& history, Revision revision) {
  wire::put(out,
            history.is_of_version_1(revision) ? RecordKind::kChange : RecordKind::kChangeRecord);
  out.append(history.encoded(revision));
}

void save(Bytes& out, std::size_t run, LeaseTime bound) {
  wire::put(out, RecordKind::kBound);
  wire::put(out, run);
  wire::put(out, bound);
}

std::size_t runs_of(TableShape claims) {
  return (claims.end + ExpiryIndex::kRun - 1) / ExpiryIndex::kRun;
}

}  // namespace

SnapshotWriter::SnapshotWriter(State& state)
    : state_(state),
      history_(state.history),
      history_saved_(history_.forgotten()),
      bounds_(state.claims.expiries().run_bounds().copy()),
      runs_(runs_of(state.claims.rows().shape())),
      encoder_(state.claims.size() >= kRowsPerBlock) {
  save(saved_, state_);
  state_.claims.rows().begin_snapshot(saved_);
  state_.clients.rows().begin_snapshot(saved_);
  state_.principals.rows().begin_snapshot(saved_);
  state_.receipts.rows().begin_snapshot(saved_);
  state_.receipts.forgotten().begin_snapshot(saved_);
  state_.groups.rows().begin_snapshot(saved_);
  each_side_rows(state_, [&](auto& rows) { rows.begin_snapshot(saved_); });
}

SnapshotWriter::~SnapshotWriter() {
  state_.claims.rows().end_snapshot();
  state_.clients.rows().end_snapshot();
  state_.principals.rows().end_snapshot();
  state_.receipts.rows().end_snapshot();
  state_.receipts.forgotten().end_snapshot();
  state_.groups.rows().end_snapshot();
  each_side_rows(state_, [](auto& rows) { rows.end_snapshot(); });
}

void SnapshotWriter::set_aside() {
  if (saved_.size() < kPiece * 3 / 4) return;  // So most pieces just fit a block of the pool.
  set_aside(saved_);
  saved_.clear();
}

void SnapshotWriter::set_aside(ByteView records) {
  for (std::size_t at = 0; at < records.size(); at += kPiece) {
    waiting_.emplace_back(records.substr(at, kPiece));
  }
}

bool SnapshotWriter::write(Bytes& out) {
  if (!waiting_.empty()) {
    out.append(waiting_.front().view());
    waiting_.pop_front();
    return false;
  }
  const auto hand_over = [&] {
    out.append(saved_);
    saved_.clear();
  };
  // The header comes first. Later, the scans need room to go on.
  if (!std::exchange(has_begun_, true) || has_all_claims_) hand_over();
  if (!has_all_claims_ && !continue_claims(out)) return false;
  const bool done =
      state_.clients.rows().continue_snapshot() && state_.principals.rows().continue_snapshot() &&
      continue_history() && continue_bounds() && state_.receipts.rows().continue_snapshot() &&
      state_.receipts.forgotten().continue_snapshot() && state_.groups.rows().continue_snapshot() &&
      state_.each_side_table([](auto& side) { return side.rows().continue_snapshot(); });
  hand_over();
  return done;
}

bool SnapshotWriter::continue_claims(Bytes& out) {
  Bytes rows;
  has_all_claims_ = state_.claims.rows().continue_snapshot(encoder_, rows);
  if (rows.size() > 2 * kPiece) {
    set_aside(rows);
    return false;
  }
  if (out.empty()) out.swap(rows);  // So this thread never reads them.
  out.append(rows);
  return has_all_claims_;
}

bool SnapshotWriter::continue_history() {
  while (history_saved_ < history_.newest() && saved_.size() < kPiece) {
    save(saved_, history_, ++history_saved_);
  }
  return history_saved_ == history_.newest();
}

bool SnapshotWriter::continue_bounds() {
  for (; bounds_saved_ < runs_ && saved_.size() < kPiece; ++bounds_saved_) {
    save(saved_, bounds_saved_, bounds_[bounds_saved_].time);
  }
  return bounds_saved_ == runs_;
}

bool SnapshotReader::read(ByteView piece) {
  const bool is_large = claims_ && header_ && header_->claims.rows >= kRowsPerBlock;
  const std::size_t enough =
      is_large ? std::min(kMostDigested, kDigestedPerClaim * header_->claims.rows) : 0;
  unread_.reserve(enough + piece.size());
  unread_.append(piece);
  if (unread_.size() >= enough) digest();
  return !malformed_;
}

// Reads the records that have come, while other threads load the claims among those before them.
void SnapshotReader::digest() {
  if (malformed_) return;
  std::size_t whole = 0;
  const auto read_on = [&] { whole = read_records(unread_); };
  if (!claims_) {
    read_on();
  } else if (!claims_->load(read_on)) {
    malformed_ = true;
  }
  noted_.swap(unread_);  // With a claim in it, the string is on the heap, so no byte moves.
  unread_.assign(noted_, whole);
}

// A record that is cut short looks like a malformed one, until too much has come for that.
std::size_t SnapshotReader::read_records(ByteView bytes) {
  ByteView rest = bytes;
  while (!malformed_ && !rest.empty()) {
    wire::Cursor in(rest);
    const bool accepted = read_record(in);
    if (!in.ok()) {
      malformed_ = rest.size() > kMaxRecord;
      break;
    }
    malformed_ = !accepted;
    rest = in.rest();
  }
  if (!add_clients()) malformed_ = true;
  return bytes.size() - rest.size();
}

bool SnapshotReader::finish() {
  digest();
  if (malformed_ || !unread_.empty() || !header_ || state_.history.newest() != header_->newest ||
      bounds_read_ != runs_of(header_->claims) || !state_.principals.rows().finish_restore()) {
    return false;
  }
  if (skims_) {
    const Skimmed& seen = state_.skimmed;
    std::ranges::sort(skimmed_tokens_);
    return std::ranges::adjacent_find(skimmed_tokens_) == skimmed_tokens_.end() &&
           seen.leases + seen.waiters == header_->claims.rows &&
           seen.clients == header_->clients.rows;
  }
  return claims_->load([] {}) && claims_->finish() && state_.clients.finish_restore() &&
         state_.receipts.rows().finish_restore() && state_.receipts.forgotten().finish_restore() &&
         state_.groups.finish_restore() &&
         state_.each_side_table([](auto& side) { return side.rows().finish_restore(); });
}

bool SnapshotReader::read_record(wire::Cursor& in) {
  if (!header_ && nopaxos::snapshot_version(in.rest()) != nopaxos::kVersion1)
    return read_config(in);
  RecordKind kind{};
  wire::get(in, kind);
  if (kind == RecordKind::kHeader) return !header_ && read_header(in);
  if (!header_) return false;
  if (kind == RecordKind::kChange) return read_history<ChangeView>(in);
  if (kind == RecordKind::kChangeRecord) return read_history<ChangeRecord>(in);
  if (kind == RecordKind::kHistoryMarks) return read_history<std::vector<History::TimeMark>>(in);
  if (kind == RecordKind::kEndedTtl) return read_ended_ttl(in);
  if (kind == RecordKind::kDoubt) return read_doubt(in);
  if (kind == RecordKind::kRivalTimes) return read_rival_times(in);
  if (kind == RecordKind::kReceiptShapes) return read_receipt_shapes(in);
  if (kind == RecordKind::kGroupShape) return read_group_shape(in);
  if (kind == RecordKind::kWitness) return read_witness(in);
  if (kind == RecordKind::kSideShape) return read_side_shape(in);
  Position position = 0;
  wire::get(in, position);
  if (kind == RecordKind::kSideRow) return read_side_row(position, in);
  if (kind == RecordKind::kGroup) return read_group(position, in);
  if (kind == RecordKind::kBound) return read_bound(position, in);
  if (kind == RecordKind::kReceipt) return read_receipt_row<PlainReceipt>(position, in);
  if (kind == RecordKind::kWaitsReceipt) return read_receipt_row<Receipt>(position, in);
  if (kind == RecordKind::kForgottenDates) return read_receipt_row<ForgottenDates>(position, in);
  if (kind == RecordKind::kAccount || kind == RecordKind::kCountedAccount) {
    return read_account(kind, position, in);
  }
  const bool is_claim = kind == RecordKind::kClaim || kind == RecordKind::kClaimFrom;
  return is_claim ? read_claim(kind, position, in) : read_client(kind, position, in);
}

bool SnapshotReader::read_config(wire::Cursor& in) {
  const nopaxos::ClusterConfig config = nopaxos::get_snapshot_config(in);
  wire::get(in, state_.past_limits);
  return in.ok() && state_.set_config(config);
}

bool SnapshotReader::read_header(wire::Cursor& in) {
  SnapshotHeader header;
  wire::get(in, header);
  if (!in.ok()) return false;
  header_ = header;
  state_.clock = {{header.now, header.now}, header.highest_reading};
  state_.registrar.restore_revision(header.revision);
  state_.registrar.restore_grants_from(header.grants_from);
  state_.registrar.restore_loss(header.loss);
  state_.history.start_after(header.forgotten);
  state_.clients.restore_last_id(header.last_client);
  state_.principals.begin_restore(header.last_principal);
  const auto highest = [](std::uint32_t now, std::uint32_t past) {
    return std::min(std::max(now, past), kHighestCountLimit);
  };
  const std::uint32_t leases = highest(state_.limits.max_leases, state_.past_limits.max_leases);
  const std::uint32_t clients = highest(state_.limits.max_clients, state_.past_limits.max_clients);
  if (!state_.claims.rows().begin_restore(header.claims, leases)) return false;
  if (!skims_) claims_ = std::make_unique<ClaimLoader>(state_.claims, hosts_, header.revision);
  return state_.clients.rows().begin_restore(header.clients,
                                             clients + kOperatorsReserve + kMaxGuests) &&
         state_.principals.rows().begin_restore(header.principals, kMaxPrincipals) &&
         std::max(header.now, header.grants_from) < LeaseTime(Duration(kImplausible)) &&
         header.newest < Revision{kImplausible} && header.revision < Token{kImplausible} &&
         header.last_client < ClientId{kImplausible};
}

template <class Part>
bool SnapshotReader::read_history(wire::Cursor& in) {
  Part part;
  wire::get(in, part);
  History& history = state_.history;
  if (!in.ok() || !history.restore(std::move(part))) return false;
  if (skims_ && history.newest().value % kChangesSkimmed == 0)
    history.start_after(history.newest());
  return true;
}

bool SnapshotReader::read_ended_ttl(wire::Cursor& in) {
  Millis ttl{};
  wire::get(in, ttl);
  if (in.ok()) state_.registrar.restore_ended_ttl(ttl);
  return in.ok();
}

bool SnapshotReader::read_doubt(wire::Cursor& in) {
  RecentDoubt doubt;
  wire::get(in, doubt);
  return in.ok() && state_.clock.restore_doubt(doubt);
}

bool SnapshotReader::read_rival_times(wire::Cursor& in) {
  std::vector<RivalTime> times;
  wire::get(in, times);
  return in.ok() && state_.principals.restore_rival_times(std::move(times));
}

bool SnapshotReader::read_receipt_shapes(wire::Cursor& in) {
  TableShape receipts;
  TableShape forgotten;
  wire::get(in, receipts);
  wire::get(in, forgotten);
  ReceiptTable& table = state_.receipts;
  const std::uint32_t most = std::max(state_.limits.max_results, state_.past_limits.max_results);
  return in.ok() && table.rows().shape().end == 0 && receipts.end > 0 &&
         table.rows().begin_restore(receipts, std::min(most, kHighestCountLimit)) &&
         table.forgotten().begin_restore(forgotten, kGeneration);
}

bool SnapshotReader::read_group_shape(wire::Cursor& in) {
  TableShape shape;
  wire::get(in, shape);
  Table<SeatGroup>& rows = state_.groups.rows();
  return in.ok() && rows.shape().end == 0 && shape.end > 0 &&
         rows.begin_restore(shape, GroupTable::most_rows(state_.limits, state_.past_limits));
}

bool SnapshotReader::read_group(Position position, wire::Cursor& in) {
  SeatGroup group;
  wire::get(in, group);
  return in.ok() && (skims_ || state_.groups.restore(position, std::move(group)));
}

template <class Row>
bool SnapshotReader::read_receipt_row(Position position, wire::Cursor& in) {
  Row row;
  wire::get(in, row);
  return in.ok() && (skims_ || state_.receipts.restore(position, std::move(row)));
}

bool SnapshotReader::read_bound(Position run, wire::Cursor& in) {
  LeaseTime bound;
  wire::get(in, bound);
  if (!in.ok() || run != bounds_read_ || ++bounds_read_ > runs_of(header_->claims)) return false;
  if (!skims_) state_.claims.expiries().note(run * ExpiryIndex::kRun, bound);
  return true;
}

bool SnapshotReader::read_witness(wire::Cursor& in) {
  wire::get(in, state_.witness.state());
  return in.ok() && state_.config.version >= nopaxos::kVersion2;
}

bool SnapshotReader::read_side_shape(wire::Cursor& in) {
  SideTable which{};
  TableShape shape;
  wire::get(in, which);
  wire::get(in, shape);
  return in.ok() && shape.end > 0 && state_.each_side_table([&]<class Side>(Side& side) {
    return which != Side::Row::kSideTable ||
           (side.rows().shape().end == 0 && side.rows().begin_restore(shape, Side::kMostRows));
  });
}

bool SnapshotReader::read_side_row(Position position, wire::Cursor& in) {
  SideTable which{};
  wire::get(in, which);
  const bool has_origins = which == SideTable::kGangsWithOrigins;
  if (has_origins && state_.config.version < nopaxos::kVersion3) return false;
  if (has_origins) which = SideTable::kGangs;
  return state_.each_side_table([&]<class Side>(Side& side) {
    if (which != Side::Row::kSideTable) return true;
    typename Side::Row row;
    if constexpr (std::same_as<Side, GangTable>) {
      wire::get(in, static_cast<GangBasics&>(row));
      if (has_origins) wire::get(in, static_cast<GangOrigins&>(row));
    } else {
      wire::get(in, row);
    }
    return in.ok() && (skims_ || side.restore(position, std::move(row)));
  });
}

bool SnapshotReader::read_claim(RecordKind kind, Position position, wire::Cursor& in) {
  if (!skims_) return claims_->note(kind, position, in);
  SavedClaim saved;
  if (!saved.read(kind, in, header_->revision)) return false;
  skimmed_tokens_.push_back(saved.state.token);
  Skimmed& seen = state_.skimmed;
  ++(saved.state.granted() ? seen.leases : seen.waiters);
  seen.longest_ttl = std::max(seen.longest_ttl, saved.state.longest_belief(state_.clock.now));
  if (saved.state.stage == Stage::kCordon) seen.cordons.emplace_back(saved.name, saved.state);
  return true;
}

bool SnapshotReader::read_client(RecordKind kind, Position position, wire::Cursor& in) {
  Client client{{}, kind == RecordKind::kGuest};
  if (kind == RecordKind::kClientFrom) {
    ByteView host;
    wire::get(in, host);
    wire::get(in, client.guest);
    if (!in.ok() || !is_address(host)) return false;
    client.host = hosts_.pack(host);
  }
  wire::get(in, static_cast<ClientState&>(client));
  if (!in.ok()) return false;
  if (!skims_) state_.clients.rows().prefetch_to_restore(position);
  clients_.push_back({position, std::move(client)});
  return clients_.size() < kRowsAtOnce || add_clients();
}

bool SnapshotReader::add_clients() {
  const bool added = std::ranges::all_of(clients_, [&](ReadClient& read) {
    if (!skims_) return state_.clients.restore(read.position, std::move(read.client));
    ++state_.skimmed.clients;
    return could_be_saved(read.client);
  });
  clients_.clear();
  return added;
}

bool SnapshotReader::read_account(RecordKind kind, Position position, wire::Cursor& in) {
  Account account;
  if (kind == RecordKind::kAccount) {
    wire::get(in, account);
  } else {
    CountedAccount counted;
    wire::get(in, counted);
    account = counted.upgraded();
  }
  return in.ok() && account.grace_until < LeaseTime(Duration(kImplausible)) &&
         state_.principals.restore(position, std::move(account));
}

std::uint64_t fingerprint_of(State& state, absl::FunctionRef<RowRange(std::size_t)> choose) {
  std::uint64_t sum = 0;
  Bytes record;
  const auto include = [&](auto&&... parts) {
    record.clear();
    save(record, parts...);
    sum += XXH3_64bits(record.data(), record.size());
  };
  const auto each_chosen = [&](std::size_t size, auto visit) {
    const auto [first, end] = choose(size);
    for (std::size_t index = first; index < std::min(end, size); ++index) visit(index);
  };
  const auto include_rows = [&](auto& table) {
    const auto [first, end] = choose(table.shape().end);
    table.prefetch_for_saving(first, end);
    each_chosen(table.shape().end, [&](Position position) {
      if (const auto* row = table.at(position)) include(position, *row);
    });
  };
  include(state);
  include_rows(state.claims.rows());
  include_rows(state.clients.rows());
  include_rows(state.principals.rows());
  include_rows(state.receipts.rows());
  include_rows(state.receipts.forgotten());
  include_rows(state.groups.rows());
  each_side_rows(state, include_rows);
  const History& history = state.history;
  each_chosen(lead(history.newest(), history.forgotten()),
              [&](std::size_t age) { include(history, Revision{history.newest().value - age}); });
  each_chosen(runs_of(state.claims.rows().shape()), [&](std::size_t run) {
    include(run, state.claims.expiries().run_bounds()[run].time);
  });
  return sum;
}

std::uint64_t fingerprint_of(State& state) {
  return fingerprint_of(state, [](std::size_t size) { return RowRange{0, size}; });
}

}  // namespace tidelock::leases
