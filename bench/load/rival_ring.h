// An experiment, behind ALT_URING: multishot receives and batched sends in place of epoll.
#pragma once

#include <liburing.h>

#include <cstdlib>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "net/address.h"
#include "net/clock.h"

namespace tidelock::bench {

class RivalRing {
 public:
  static RivalRing* get() {
    static RivalRing* const ring = std::getenv("ALT_URING") ? new RivalRing : nullptr;
    return ring;
  }

  void watch(int fd, std::uint32_t token) {
    check(io_uring_register_files_update(&ring_, fd, &fd, 1) == 1, "registered");
    arm(std::uint64_t(fd) << 32 | token);
  }

  void send(int fd, const net::Address& to, ByteView datagram) {
    if (io_uring_sq_ready(&ring_) >= kSends - 1) io_uring_submit(&ring_);
    char* copy = &out_[io_uring_sq_ready(&ring_) * kBuffer];
    std::memcpy(copy, datagram.data(), datagram.size());
    io_uring_sqe* sqe = io_uring_get_sqe(&ring_);
    io_uring_prep_send(sqe, fd, copy, datagram.size(), MSG_DONTWAIT);
    io_uring_prep_send_set_addr(sqe, to.raw(), to.size());
    sqe->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
    sqe->user_data = kSend;
  }

  void turn(Instant until, auto foresee, auto use) {
    if (io_uring_sq_ready(&ring_) > 0) io_uring_submit_and_get_events(&ring_);
    std::array<io_uring_cqe*, 256> ready;
    unsigned count = 0;
    while ((count = io_uring_peek_batch_cqe(&ring_, ready.data(), ready.size())) == 0) {
      if (IO_URING_READ_ONCE(*ring_.sq.kflags) & IORING_SQ_TASKRUN) {
        io_uring_get_events(&ring_);
      } else if (net::now() >= until) {
        return;
      }
    }
    for (unsigned i = 0; i < count; ++i) {
      const io_uring_cqe& cqe = *ready[i];
      if (i + 1 < count && ready[i + 1]->user_data != kSend) foresee(std::uint32_t(ready[i + 1]->user_data));
      if (cqe.user_data == kSend) continue;
      if (cqe.flags & IORING_CQE_F_BUFFER) {
        const int id = cqe.flags >> IORING_CQE_BUFFER_SHIFT;
        auto* out = io_uring_recvmsg_validate(&in_[id * kBuffer], cqe.res, &shape_);
        use(std::uint32_t(cqe.user_data),
            net::Address::from_bytes({static_cast<char*>(io_uring_recvmsg_name(out)), out->namelen}),
            ByteView(static_cast<char*>(io_uring_recvmsg_payload(out, &shape_)),
                     io_uring_recvmsg_payload_length(out, cqe.res, &shape_)));
        provide(id);
      }
      if (!(cqe.flags & IORING_CQE_F_MORE)) arm(cqe.user_data);
    }
    io_uring_cq_advance(&ring_, count);
  }

 private:
  static constexpr unsigned kSends = 256, kBuffers = 1024, kBuffer = 1600;
  static constexpr std::uint64_t kSend = ~std::uint64_t{};

  RivalRing() {
    io_uring_params params{.cq_entries = 8192,
                           .flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                    IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL};
    check(io_uring_queue_init_params(kSends, &ring_, &params) == 0, "a ring");
    check(io_uring_register_files_sparse(&ring_, 20000) == 0, "files");
    buffers_ = static_cast<io_uring_buf_ring*>(std::aligned_alloc(4096, kBuffers * 16));
    io_uring_buf_ring_init(buffers_);
    io_uring_buf_reg registration{.ring_addr = std::uint64_t(buffers_), .ring_entries = kBuffers};
    check(io_uring_register_buf_ring(&ring_, &registration, 0) == 0, "buffers");
    for (unsigned id = 0; id < kBuffers; ++id) provide(id);
  }

  void provide(int id) {
    auto& slot = reinterpret_cast<io_uring_buf*>(buffers_)[buffers_->tail % kBuffers];
    slot.addr = std::uint64_t(&in_[id * kBuffer]);
    slot.len = kBuffer;
    slot.bid = id;
    io_uring_buf_ring_advance(buffers_, 1);
  }

  void arm(std::uint64_t which) {
    if (io_uring_sq_ready(&ring_) >= kSends - 1) io_uring_submit(&ring_);
    io_uring_sqe* sqe = io_uring_get_sqe(&ring_);
    io_uring_prep_recvmsg_multishot(sqe, which >> 32, &shape_, 0);
    sqe->flags |= IOSQE_FIXED_FILE | IOSQE_BUFFER_SELECT;
    sqe->buf_group = 0;
    sqe->user_data = which;
  }

  io_uring ring_;
  io_uring_buf_ring* buffers_;
  msghdr shape_{.msg_namelen = sizeof(net::Address)};
  std::vector<char> in_ = std::vector<char>(kBuffers * kBuffer);
  std::vector<char> out_ = std::vector<char>(kSends * kBuffer);
};

}  // namespace tidelock::bench
