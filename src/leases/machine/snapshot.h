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
#include "wire/cursor.h"

namespace tidelock::leases {

// Saves the state as it was at construction. The state may go on changing, and must outlive this.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(State& state);
  SnapshotWriter(const SnapshotWriter&) = delete;
  SnapshotWriter& operator=(const SnapshotWriter&) = delete;
  ~SnapshotWriter();

  // Must follow each batch, so that what its changes have saved is kept in small pieces.
  void set_aside();
  // Appends the next piece. Returns true after the last.
  bool write(Bytes& out);

 private:
  void set_aside(ByteView records);
  bool continue_claims(Bytes& out);
  bool continue_history();
  bool continue_bounds();

  State& state_;
  const History history_;
  Revision history_saved_;
  ExpiryIndex::Bounds bounds_;  // A 256th of the size of the claims, so simply copied.
  const std::size_t runs_;
  std::size_t bounds_saved_ = 0;
  // What is yet to be handed over. Changes can outrun the disk, but save each row at most once.
  // The pool's pages are warm, so a pile of those causes no page faults.
  std::deque<InlineBytes<16>> waiting_;
  Bytes saved_;  // After those.
  bool has_begun_ = false;
  bool has_all_claims_ = false;
  BackgroundEncoder encoder_;  // For the claims, which are most of a large state.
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

  void digest();
  [[nodiscard]] std::size_t read_records(ByteView bytes);  // Returns the size of the whole ones.
  bool add_clients();
  bool read_record(wire::Cursor& in);
  bool read_config(wire::Cursor& in);
  bool read_header(wire::Cursor& in);
  template <class Part>
  bool read_history(wire::Cursor& in);
  bool read_ended_ttl(wire::Cursor& in);
  bool read_doubt(wire::Cursor& in);
  bool read_rival_times(wire::Cursor& in);
  bool read_receipt_shapes(wire::Cursor& in);
  bool read_group_shape(wire::Cursor& in);
  bool read_group(Position position, wire::Cursor& in);
  template <class Row>
  bool read_receipt_row(Position position, wire::Cursor& in);
  bool read_bound(Position run, wire::Cursor& in);
  bool read_witness(wire::Cursor& in);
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
  std::unique_ptr<ClaimLoader> claims_;  // From the header on, unless it skims.
  std::vector<ReadClient> clients_;
  std::deque<Token> skimmed_tokens_;  // To find two rows with one token, without an index.
  std::size_t bounds_read_ = 0;
  bool malformed_ = false;
};

// A hash of the records of a snapshot, whatever their order.
[[nodiscard]] std::uint64_t fingerprint_of(State& state);

// The same for the header and some rows of each table. `choose` is given the table's size.
struct RowRange {
  std::size_t first = 0;
  std::size_t end = 0;
};
[[nodiscard]] std::uint64_t fingerprint_of(State& state,
                                           absl::FunctionRef<RowRange(std::size_t)> choose);

}  // namespace tidelock::leases
