#include <algorithm>

#include "gateway/calls.h"
#include "gateway/responses.h"
#include "net/clock.h"

namespace tidelock::gateway {
namespace {

// A lease that the first keep-alive does not keep gets a second, since the cluster may only have
// forgotten its seat or the gateway's identity. The caller's own renewal then tells why it failed.
class KeepAliveCall : public std::enable_shared_from_this<KeepAliveCall> {
 public:
  KeepAliveCall(Upstream& upstream, Caller caller, std::vector<leases::Handle> handles)
      : upstream_(upstream), caller_(std::move(caller)), handles_(std::move(handles)) {}

  void start() {
    deadline_ = &upstream_.at(arrived_at_ + upstream_.retry_for(),
                              [weak = weak_from_this()](Instant /*now*/) {
                                if (const auto self = weak.lock()) self->time_out();
                              });
    keeper().is_registered() ? ask_for_the_rest(arrived_at_) : renew_one(arrived_at_);
  }

 private:
  // All share one client, so that they fill few groups.
  [[nodiscard]] PooledClient& keeper() const { return caller_.pool->clients.front(); }
  [[nodiscard]] bool is_answered() const { return deadline_ == nullptr; }

  void ask_for_the_rest(Instant now) {
    ++rounds_;
    awaited_ = std::ranges::count(kept_, false);  // Some may be told at once.
    for (std::size_t index = 0; index < handles_.size(); ++index) {
      if (kept_[index]) continue;
      const auto tell = [self = shared_from_this(), index](bool kept, const auto* denial) {
        self->on_told(index, kept, denial);
      };
      caller_.pool->kept.ask(keeper().client(), handles_[index],
                             {this, arrived_at_, http::contained(caller_.exchange, tell)}, now);
    }
    keeper().wake(now);
  }

  // It gets an identity as a holder does, even beyond its principal's quota.
  void renew_one(Instant now) {
    const auto on_reply = [self = shared_from_this()](const client::Reply& reply) {
      if (self->is_answered()) return;
      if (reply.outcome != client::Outcome::kDone) {
        return self->refuse(self->keeper().explain(reply));
      }
      self->ask_for_the_rest(reply.ended);
    };
    keeper().write(leases::Renew{handles_.front()}, now,
                   http::contained(caller_.exchange, on_reply));
  }

  // A group calls this, so the next step comes afterwards.
  void on_told(std::size_t index, bool kept, const leases::Failed* denial) {
    kept_[index] = kept;
    if (denial != nullptr) denial_ = refusal_for(*denial);
    if (--awaited_ > 0) return;
    upstream_.at(Instant::min(),
                 http::contained(caller_.exchange, [self = shared_from_this()](Instant now) {
                   self->end_round(now);
                 }));
  }

  void end_round(Instant now) {
    if (is_answered()) return;
    const std::size_t count = std::ranges::count(kept_, true);
    if (denial_ && count == 0) return refuse(*denial_);
    if (count == kept_.size() || rounds_ > 1) return answer(kept_response(kept_));
    count == 0 ? renew_one(now) : ask_for_the_rest(now);
  }

  void time_out() {
    if (std::exchange(deadline_, nullptr) == nullptr) return;
    for (const leases::Handle handle : handles_) caller_.pool->kept.withdraw(handle, this);
    if (std::ranges::count(kept_, true) > 0) return answer(kept_response(kept_));
    refuse(keeper().explain({.ended = net::now()}));
  }

  // An earlier step may have renewed a lease.
  void refuse(Refusal refusal) {
    refusal.outcome = Outcome::kUnknown;
    answer(response_for(refusal));
  }

  void answer(http::Response response) {
    if (client::Timer* timer = std::exchange(deadline_, nullptr)) timer->set(Instant::min());
    caller_.exchange->respond(std::move(response));
  }

  Upstream& upstream_;
  Caller caller_;
  std::vector<leases::Handle> handles_;
  std::vector<bool> kept_ = std::vector<bool>(handles_.size());
  Instant arrived_at_ = net::now();
  client::Timer* deadline_ = nullptr;  // Until it is answered.
  std::size_t awaited_ = 0;
  int rounds_ = 0;
  std::optional<Refusal> denial_;
};

}  // namespace

void serve_keep_alive(Upstream& upstream, Caller caller, std::vector<leases::Handle> handles) {
  std::make_shared<KeepAliveCall>(upstream, std::move(caller), std::move(handles))->start();
}

}  // namespace tidelock::gateway
