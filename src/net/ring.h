#pragma once

#include <liburing.h>
#include <poll.h>

#include <cstdlib>
#include <span>
#include <vector>

#include "base/check.h"
#include "net/clock.h"
#include "net/inbox.h"

namespace tidelock::net {

// One socket through io_uring: a multishot receive into a ring of buffers, and batched sends. The
// kernel does its work only when we enter it. For the thread that made it.
class Ring {
 public:
  Ring(const UdpSocket& socket, int bell) : fd_(socket.fd()), bell_(bell) {
    io_uring_params params{.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                    IORING_SETUP_TASKRUN_FLAG};
    check(io_uring_queue_init_params(1024, &ring_, &params) == 0, "io_uring works");
    check(io_uring_register_files(&ring_, &fd_, 1) == 0, "the socket is registered");
    io_uring_register_ring_fd(&ring_);
    buffers_ = static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, 4096));
    buffers_->tail = 0;
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<std::uintptr_t>(buffers_),
                                  .ring_entries = kBuffers};
    check(io_uring_register_buf_ring(&ring_, &registration, 0) == 0, "buffers are registered");
    for (unsigned id = 0; id < kBuffers; ++id) lent_.push_back(id);
    give_back();
    arm();
  }

  // Spins as a Poller does, but on a flag in shared memory. True if the bell has rung.
  bool wait_until(Instant deadline) {
    const Instant began = now();
    const Instant spin_end = std::min(deadline, began + (usual_wait_ < 150us ? 300us : 0us));
    while (!has_work() && now() < spin_end) __builtin_ia32_pause();
    if (!has_work() && deadline > now()) {
      __kernel_timespec limit{.tv_nsec = std::min<Duration>(deadline - began, 900ms).count()};
      io_uring_cqe* first = nullptr;
      io_uring_wait_cqe_timeout(&ring_, &first, &limit);
    }
    usual_wait_ += (std::min<Duration>(now() - began, 1200us) - usual_wait_) / 16;
    reap();
    return std::exchange(rung_, false);
  }

  // What the last wait brought, valid until give_back().
  std::span<const Datagram> received() {
    if (datagrams_.empty()) reap();
    return datagrams_;
  }

  void give_back() {
    // In C++ this version of the header misplaces `bufs`.
    auto* entries = reinterpret_cast<io_uring_buf*>(buffers_);
    unsigned tail = buffers_->tail;
    for (const unsigned id : lent_) {
      io_uring_buf& entry = entries[tail++ % kBuffers];
      entry.addr = reinterpret_cast<std::uintptr_t>(&memory_[id * kBufferSize]);
      entry.len = kBufferSize;
      entry.bid = id;
    }
    __atomic_store_n(&buffers_->tail, tail, __ATOMIC_RELEASE);
    lent_.clear();
    datagrams_.clear();
  }

  // A send that may not wait is done by the time that the submission returns.
  void send(std::span<mmsghdr> headers) {
    for (mmsghdr& header : headers) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_sendmsg(entry, 0, &header.msg_hdr, MSG_DONTWAIT);
      entry->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
      entry->user_data = kSend;
    }
    arm();
  }

 private:
  static constexpr unsigned kBuffers = 128;
  static constexpr unsigned kBufferSize = 1536;
  enum Token : std::uint8_t { kSend, kReceive, kBell };

  bool has_work() {
    return io_uring_cq_ready(&ring_) > 0 ||
           (__atomic_load_n(ring_.sq.kflags, __ATOMIC_ACQUIRE) & IORING_SQ_TASKRUN) != 0;
  }

  void arm() {
    if (!std::exchange(receiving_, true)) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_recvmsg_multishot(entry, 0, &layout_, 0);
      entry->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
      entry->buf_group = 0;
      entry->user_data = kReceive;
    }
    if (!std::exchange(listening_, true)) {
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_poll_multishot(entry, bell_, POLLIN);
      entry->user_data = kBell;
    }
    if (io_uring_sq_ready(&ring_) > 0) io_uring_submit(&ring_);
  }

  void reap() {
    if ((__atomic_load_n(ring_.sq.kflags, __ATOMIC_ACQUIRE) & IORING_SQ_TASKRUN) != 0) {
      io_uring_get_events(&ring_);
    }
    unsigned head = 0;
    unsigned count = 0;
    io_uring_cqe* done = nullptr;
    io_uring_for_each_cqe(&ring_, head, done) {
      ++count;
      const bool more = (done->flags & IORING_CQE_F_MORE) != 0;
      if (done->user_data == kBell) rung_ = true, listening_ = more;
      if (done->user_data != kReceive) continue;
      receiving_ = more;
      if ((done->flags & IORING_CQE_F_BUFFER) == 0) continue;
      lent_.push_back(done->flags >> IORING_CQE_BUFFER_SHIFT);
      auto* out = io_uring_recvmsg_validate(&memory_[lent_.back() * kBufferSize], done->res, &layout_);
      if (out == nullptr) continue;
      datagrams_.push_back(
          {Address::from_bytes({static_cast<char*>(io_uring_recvmsg_name(out)), out->namelen}),
           {static_cast<char*>(io_uring_recvmsg_payload(out, &layout_)),
            io_uring_recvmsg_payload_length(out, done->res, &layout_)}});
    }
    io_uring_cq_advance(&ring_, count);
  }

  int fd_;
  int bell_;
  io_uring ring_{};
  io_uring_buf_ring* buffers_ = nullptr;
  std::vector<char> memory_ = std::vector<char>(kBuffers * kBufferSize);
  msghdr layout_{.msg_namelen = sizeof(Address)};
  std::vector<unsigned> lent_;
  std::vector<Datagram> datagrams_;
  bool receiving_ = false;
  bool listening_ = false;
  bool rung_ = false;
  Duration usual_wait_ = 300us;
};

}  // namespace tidelock::net
