#include "audit/recorder/successor.h"

#include <array>
#include <future>

#include "audit/recorder/dice.h"
#include "audit/recorder/witness.h"

namespace tidelock::audit {
namespace {

using namespace std::chrono_literals;

// All that is done with one name.
struct Dynasty {
  static constexpr Millis kTtl = 400ms;

  [[nodiscard]] Record begin(const char* op, Token presented = 0) const {
    return {{"op", op}, {"name", name}, {"presented", presented}, {"sent", now()}};
  }
  void end(Record record, Token token = 0) const {
    record.update({{"token", token}, {"ended", now()}});
    history.add(record);
  }
  void extend_validity(const Lease& lease, Clock::time_point until) const {
    Record validity = begin("belief");
    validity.update({{"token", lease.token()}, {"limit", 1}, {"ended", nanoseconds(until)}});
    if (validity["sent"] < validity["ended"]) history.add(validity);
  }

  // An adoption waits through any outage, but the recorder must end when it is told to.
  [[nodiscard]] Result<Lease> await(Pending<Lease> call) const {
    const auto result = std::make_shared<std::promise<Result<Lease>>>();
    std::future future = result->get_future();
    call.then([result](Result<Lease> ended) { result->set_value(std::move(ended)); });
    while (future.wait_for(100ms) != std::future_status::ready) {
      if (stop.stop_requested()) return Failure{};
    }
    return future.get();
  }

  // A holder that is not asked to hand off hears nothing, and believes to the end.
  Result<Lease> succeed(Lease& old, Client& next) const {
    const std::uint64_t how = dice.below(3);
    if (how == 0) {
      end(begin("hand_off", old.token()));
      std::ignore = old.hand_off().wait();
    } else {
      extend_validity(old, old.safe_until());
      std::ignore = old.detach();
    }
    if (how == 2) return await(next.preempt(name, {.ttl = kTtl, .wait = 2s}, old.token()));
    const Record adoption = begin("adopted", old.token());
    Result<Lease> lease = await(next.adopt(old.handle()));
    if (lease) end(adoption, lease->token());
    return lease;
  }

  void change_value(Lease& lease, Client& reader) const {
    const std::string value = history.unique_word();
    if (!lease.set_value(value).wait()) return;
    Record read = begin("value_read", lease.token());
    Result<NameInfo> info = reader.get(name).wait();
    if (!info) return;
    read.update(shown(info.value()));
    read["value"] = value;
    end(read);
  }

  void drain(Lease& lease, Client& admin) const {
    const bool cordoned = static_cast<bool>(admin.cordon(name).wait());
    const Record cordon = begin("cordoned");
    if (lease.release().wait()) end(begin("gave_up", lease.token()));
    const Record claim = begin("conditional", lease.token());
    if (admin.acquire(name + "/if", {.ttl = kTtl, .if_held = Condition{name, lease.token()}})
            .wait()) {
      end(claim);
    }
    const Record attempt = begin("admitted");
    if (auto won = admin.acquire(name, {.ttl = kTtl}).wait()) end(attempt, won->token());
    if (cordoned) end(cordon);
    std::ignore = admin.uncordon(name).wait();
  }

  void run(std::array<Client, 3>& clients) const {
    Result<Lease> lease = clients[0].acquire(name, {.ttl = kTtl}).wait();
    if (!lease) return dice.sleep_up_to(100ms);
    const Record wait = begin("admitted");
    Pending<Lease> rival =
        clients[2].acquire(name, {.ttl = kTtl, .wait = dice.one_in(2) ? 2s : 0s});
    for (std::size_t turn = 1; turn <= 3 && lease; ++turn) {
      lease = succeed(lease.value(), clients.at(turn % 2));
      if (lease) extend_validity(lease.value(), std::min(lease->safe_until(), Clock::now() + 1ms));
      std::this_thread::sleep_for(2ms);
    }
    if (lease) change_value(lease.value(), clients[0]);
    if (lease) drain(lease.value(), clients[0]);
    if (auto won = await(std::move(rival))) end(wait, won->token());
  }

  History& history;
  Dice& dice;
  const std::stop_token& stop;
  const std::string name = "passed/" + history.unique_word();
};

}  // namespace

void pass_leases_on(const ClientOptions& options, History& history, std::uint64_t seed,
                    const std::stop_token& stop) {
  std::array clients{Client(options), Client(options), Client(options)};
  for (Dice dice(seed); !stop.stop_requested();) Dynasty{history, dice, stop}.run(clients);
}

}  // namespace tidelock::audit
