#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "leases/streams/streams.h"

namespace tidelock::client {

// The holders of some names, in order. They stay as the records that a stream brought, in blocks
// that are replaced and never changed. So loading decodes nothing, and a reader can take the blocks
// quickly and decode them on its own thread.
class HolderCopy {
 public:
  using Block = std::shared_ptr<const Bytes>;  // HolderRecords, as in a Piece.

  void append(ByteView records);  // They sort after all that it has.
  // Changes may be applied again, in order, to a copy that already shows some of them.
  void apply(const leases::ChangeRecord& record);

  // They may have other names too.
  [[nodiscard]] std::vector<Block> blocks_under(ByteView prefix) const;

 private:
  using Edit = absl::FunctionRef<void(std::optional<leases::HolderRecord>&)>;

  void edit(ByteView name, leases::Token token, Edit change);
  void store(const Bytes& after, ByteView records, std::size_t block_size);

  absl::btree_map<Bytes, Block> blocks_;  // Each has positions after its key, up to the next key.
  Bytes last_appended_;
};

}  // namespace tidelock::client
