// Turns a State into bytes and back, a little at a time. The format is in snapshot_format.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "leases/containers/snapshot_format.h"
#include "leases/machine/state.h"
#include "leases/tables/claim_loader.h"
#include "leases/tables/claim_saver.h"
#include "wire/cursor.h"

namespace tidelock::leases {

// Saves the state as it was at construction. The state may go on changing, and must outlive this.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): it keeps threads apart.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(State& state);
  SnapshotWriter(const SnapshotWriter&) = delete;
  SnapshotWriter& operator=(const SnapshotWriter&) = delete;
  ~SnapshotWriter();

  // Must follow each batch, so that what its changes have saved is kept in small pieces.
  void set_aside();
  void set_aside_side_lanes();  // The same for those, which must be at rest.
  // Between slots, with them at rest. It takes the rows that another thread has encoded by now, so
  // that write() seldom has to pause the lanes, or to encode.
  void stock_up();
  // Appends the next piece. Returns true after the last. `pause` brings the side lanes to rest.
  bool write(Bytes& out, absl::FunctionRef<void()> pause);

 private:
  struct alignas(kCacheLine) SideLane {
    SideLane(LaneNumber number, ClaimTable& table) : number(number), saver(table, saved) {}

    LaneNumber number;
    Bytes saved;  // By the lane's own thread.
    ClaimSaver saver;
  };

  void set_aside(ByteView records);
  void set_aside(SideLane& lane);
  bool continue_claims(Bytes& out);
  bool scan_side_lane(SideLane& lane);
  bool take_rows(SideLane& lane);  // Returns whether it has all.
  void give_scanned(Bytes& out);
  void turn_to(LaneNumber lane, Bytes& out);
  bool continue_history(Bytes& out);
  bool give_encoded(Bytes rows, Bytes& out);  // False if it has set them aside instead.

  State& state_;
  const History history_;
  Revision history_saved_;  // Or lent to the encoder.
  std::optional<BackgroundEncoder> history_encoder_;
  // What is yet to be handed over. Changes can outrun the disk, but save each row at most once.
  // The pool's pages are warm, so a pile of those causes no page faults.
  std::deque<InlineBytes<16>> waiting_;
  Bytes saved_;  // After those.
  bool has_begun_ = false;
  bool has_all_claims_ = false;
  ClaimSaver home_{state_.claims, saved_};
  std::deque<SideLane> sides_;                        // Those that are not yet saved.
  std::deque<std::pair<LaneNumber, Bytes>> scanned_;  // Their rows, many for each pause.
  LaneNumber lane_ = kHomeLane;                       // As a reader has it by now.
};

// Fills an empty state.
class SnapshotReader {
 public:
  enum class Mode : std::uint8_t { kRestore, kSkim };  // See LeaseMachine::skim().

  explicit SnapshotReader(State& state, Mode mode = Mode::kRestore)
      : state_(state), skims_(mode == Mode::kSkim) {}

  [[nodiscard]] bool read(ByteView piece);
  [[nodiscard]] bool finish();

 private:
  // Rows that changed during the snapshot come in no order. So they are added some at a time, and
  // their misses of the cache overlap.
  struct ReadClient {
    Position position = 0;
    Client client;
  };

  struct ReadLane {
    TableShape shape;
    std::unique_ptr<ClaimLoader> loader;  // Unless it skims.
    std::size_t bounds_read = 0;
  };

  [[nodiscard]] std::size_t claims() const;
  void digest();
  [[nodiscard]] std::size_t read_records(ByteView bytes);  // Returns the size of the whole ones.
  bool add_clients();
  bool read_record(wire::Cursor& in);
  bool read_config(wire::Cursor& in);
  bool read_header(wire::Cursor& in);
  bool read_lanes(wire::Cursor& in);
  bool begin_lane(LaneNumber number, TableShape shape);
  bool load_claims(absl::FunctionRef<void()> meanwhile);
  template <class Part>
  bool read_history(wire::Cursor& in);
  bool read_ended_ttl(wire::Cursor& in);
  bool read_anchor_wait(wire::Cursor& in);
  bool read_doubt(wire::Cursor& in);
  bool read_rival_times(wire::Cursor& in);
  bool read_receipt_shapes(wire::Cursor& in);
  bool read_group_shape(wire::Cursor& in);
  bool read_group(Position position, wire::Cursor& in);
  template <class Row>
  bool read_receipt_row(Position position, wire::Cursor& in);
  bool read_bound(Position run, wire::Cursor& in);
  bool read_audit_context(wire::Cursor& in);
  bool read_side_shape(wire::Cursor& in);
  bool read_side_row(Position position, wire::Cursor& in);
  bool read_claim(RecordKind kind, Position position, wire::Cursor& in);
  bool read_client(RecordKind kind, Position position, wire::Cursor& in);
  bool read_account(RecordKind kind, Position position, wire::Cursor& in);

  State& state_;
  bool skims_;
  std::optional<SnapshotHeader> header_;
  Bytes unread_;  // From the start of a record on.
  Bytes noted_;   // The bytes before those, which have the claims that are yet to be loaded.
  HostPacker hosts_;
  std::deque<ReadLane> lanes_;   // From the header on.
  LaneNumber lane_ = kHomeLane;  // Whose claims come next.
  std::vector<ReadClient> clients_;
  std::deque<Token> skimmed_tokens_;  // To find two rows with one token, without an index.
  bool malformed_ = false;
};

// A hash of the records of a snapshot, whatever their order.
[[nodiscard]] std::uint64_t fingerprint_of(State& state);

// The same for some rows of each table: first for the header and all but the side lanes, and then
// for one lane. `choose` is given the table's size.
struct RowRange {
  std::size_t first = 0;
  std::size_t end = 0;
};
using ChooseRows = absl::FunctionRef<RowRange(std::size_t)>;
[[nodiscard]] std::uint64_t fingerprint_of(State& state, ChooseRows choose);
[[nodiscard]] std::uint64_t fingerprint_of(ClaimTable& lane, ChooseRows choose);

}  // namespace tidelock::leases
