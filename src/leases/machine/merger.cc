#include "leases/machine/merger.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "wire/codec.h"

namespace tidelock::leases {

Merger::Merger(const ClaimTables& tables, History& history, Scrubber& scrubber)
    : history_(history), scrubber_(scrubber) {
  for (LaneNumber side = 1; side < tables.count(); ++side) waiters_[side] = tables[side].waiters();
}

void Merger::take(const Report& use, ByteView reply) {
  const std::span visits = std::span(*use.visits).subspan(use.first, use.count);
  pause_ = std::max(pause_, take_report(*use.group, visits, reply));
  if (!use.is_last) return;
  const std::size_t waiters =
      std::reduce(waiters_.begin() + 1, waiters_.end(), std::size_t{use.waiters_at_home});
  KeptAliveReply room;
  take(Send{use.request, /*is_hashed=*/true},
       finish_keep_alive(*use.group, std::exchange(pause_, {}), waiters, room));
}

void Merger::take(Notify use, ByteView reply) {
  wire::Cursor in(reply);
  wire::get(in, waiters_[use.lane]);
  wire::decode_each<SentNotice>(in.rest(), [&](const SentNotice& sent) {
    out_->emit({sent.connection, nopaxos::CallId{}, sent.notice});
  });
}

void Merger::take(const EndBatch& use, ByteView /*reply*/) {
  if (use.now) history_.note_time(*use.now);
  if (use.was_held) out_->release();
}

}  // namespace tidelock::leases
