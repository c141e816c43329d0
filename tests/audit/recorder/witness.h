// A client that writes down each call and how it ended. Like all of this folder, it knows only the
// public API.
#pragma once

#include <functional>
#include <stop_token>

#include "audit/recorder/history.h"
#include "tidelock/client.h"

namespace tidelock::audit {

// A lease or a ticket, as the one who asked for it knows it.
struct Claim {
  std::string name;
  LeaseOptions terms;
  Handle handle;  // Only the token, until the lease is detached.
};

struct Held {
  Claim claim;
  Lease lease;
};

// Any thread may use it. Each call blocks until it has ended.
class Witness {
 public:
  Witness(const ClientOptions& options, History& history) : client_(options), history_(history) {}

  std::optional<Held> acquire(const std::string& name, LeaseOptions terms);
  std::vector<Held> acquire_some(const std::vector<std::string>& names, std::size_t count,
                                 LeaseOptions terms);
  std::vector<Held> acquire_all(const std::vector<std::string>& names, LeaseOptions terms);
  std::optional<Held> redeem(const Claim& ticket);
  void renew(Held& held, Millis ttl);
  void renew(const Claim& claim) { begin_renew(claim)(); }
  void release(const Claim& claim) { begin_release(claim)(); }
  std::optional<Claim> transfer(const Claim& claim);
  void revoke(const Claim& claim);
  bool validate(const Claim& claim) { return begin_validate(claim)(); }
  void get(const std::string& name);
  // A large write and then a read with a large answer, recorded as one call.
  void probe();
  // Until it is stopped, or has fallen too far behind.
  void watch(const std::string& prefix, const std::stop_token& stop);
  // Loads a mirror, and for two seconds writes down what it has of some names that have changed.
  void mirror(const std::string& prefix, const std::stop_token& stop);

  // These do not block. Their Ending does, and is false if the lease was gone.
  using Ending = std::function<bool()>;
  Ending begin_renew(const Claim& claim);
  Ending begin_release(const Claim& claim);
  Ending begin_validate(const Claim& claim);

  // Every name in use under `prefix`, or nothing if a page went unanswered. It is not recorded.
  std::optional<std::vector<NameInfo>> list(const std::string& prefix);

  [[nodiscard]] History& history() { return history_; }

 private:
  std::optional<Held> note_grant(const Record& record, Claim claim, Result<Lease> result);
  template <class T>
  Ending ending(Record record, Pending<T> call);

  Client client_;
  History& history_;
  const std::string label_ = history_.unique_word();
};

std::string outcome_of(const Failure& failure);

// What a read or a refusal showed, as fields of a record.
Record shown(const NameInfo& info);

}  // namespace tidelock::audit
