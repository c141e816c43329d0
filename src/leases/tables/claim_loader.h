// Reads the claims of a snapshot. They are most of it, so the caller's thread only finds where each
// record ends, and all cores decode them. See journal/restore-on-all-cores.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <vector>

#include "leases/tables/claim_tables.h"
#include "wire/cursor.h"

namespace tidelock::leases {

struct SavedClaim {
  SavedProvenance from;
  ByteView name;
  ClaimState state;

  // Reads a record after its position. False if no machine could have saved it at `revision`.
  [[nodiscard]] bool read(RecordKind kind, wire::Cursor& in, Token revision);
};

// Lets the rows that shared a host share it again.
class HostPacker {
 public:
  [[nodiscard]] PackedHost pack(ByteView host);

 private:
  absl::flat_hash_map<Bytes, PackedHost> hosts_;
};

// Each call fails if no machine could have saved the claims.
class ClaimLoader {
 public:
  // `table` must be empty, and have begun to restore its rows.
  ClaimLoader(ClaimTable& table, LaneNumber lane, HostPacker& hosts, Token revision);

  // Passes over a record after its position. Its bytes must last until it is loaded.
  [[nodiscard]] bool note(RecordKind kind, Position position, wire::Cursor& in);
  [[nodiscard]] std::size_t noted() const { return noted_.size(); }
  // Loads the noted records. It also calls `meanwhile`, on any thread, which may note others.
  [[nodiscard]] bool load(absl::FunctionRef<void()> meanwhile);
  // Builds the indexes, once all are loaded. No claim can be found before that.
  [[nodiscard]] bool finish();

 private:
  struct Record {
    ByteView bytes;
    Position position = 0;
    std::uint32_t number = 0;  // Of its name. For now each holder has one of its own.
    RecordKind kind = RecordKind::kClaim;
  };
  struct Waiter {
    Position position = 0;
    InlineBytes<32> name;
    ClaimState state;
    Provenance provenance{};
  };
  struct Part;

  [[nodiscard]] Part load_part(std::span<const Record> records);
  void allocate(std::span<const Record> records);
  const Claim& put_holder(const Record& record, SavedClaim& saved, PackedHost host);
  [[nodiscard]] bool count(const Part& part);
  [[nodiscard]] bool add_waiter(Waiter& waiter);

  ClaimTable& table_;
  HostPacker& hosts_;
  const Token revision_;
  std::vector<Record> loading_;
  std::deque<Waiter> waiters_;  // With the cordons, until finish().
  alignas(kCacheLine) std::array<std::mutex, 64> chunk_locks_;
  alignas(kCacheLine) std::vector<Record> noted_;
  std::uint32_t records_ = 0;
  const LaneNumber lane_;
};

}  // namespace tidelock::leases
