#include "server/group_socket.h"

#include <algorithm>

#include "base/error.h"
#include "net/clock.h"
#include "server/process/log.h"

namespace tidelock::server {

GroupSocket::GroupSocket(const net::Address& group, const net::Address& local, Duration timeout,
                         net::Poller& poller, std::uint64_t token)
    : group_(group),
      local_(local),
      timeout_(timeout),
      poller_(poller),
      token_(token),
      rejoin_at_(net::now() + timeout) {
  join();
}

void GroupSocket::heard(Instant now) {
  rejoin_at_ = now + timeout_;
  vain_joins_ = 0;
}

void GroupSocket::rejoin_if_silent(Instant now) {
  if (now < rejoin_at_) return;
  // Leave first. If the new interface has the old one's index, leaving later would undo the join.
  if (socket_) poller_.forget(socket_->fd());
  socket_.reset();
  try {
    join();
    log::info("multicast group silent", {{"rejoined", group_.text()}});
    vain_joins_ = std::min(vain_joins_ + 1, kMaxDoublings);
  } catch (const Error& error) {
    log::warn("multicast group lost", {{"why", error.what()}});
    vain_joins_ = 0;
  }
  rejoin_at_ = net::now() + timeout_ * (1U << vain_joins_);
}

void GroupSocket::join() {
  net::UdpSocket socket = net::UdpSocket::member_of(group_, local_);
  socket.enlarge_buffers();
  socket.accept_gro_batches();
  poller_.watch(socket.fd(), token_);
  socket_ = std::move(socket);
}

}  // namespace tidelock::server
