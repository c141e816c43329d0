#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/strong.h"
#include "config/config.h"
#include "net/resolver.h"
#include "protocol/member_list.h"
#include "server/member.h"

namespace tidelock::server {

// Of the replicas' addresses, as the configuration spells them.
using AddressesDigest = Opaque<struct AddressesDigestTag>;
[[nodiscard]] AddressesDigest digest_addresses(const config::Config& config);

// Where a server or an operator's command sends to. It follows DNS, and can be told to read the
// configuration again. A server whose name has never resolved has no address, and so is silent.
//
// No promise depends on this: servers that disagree about an address only keep a replica from
// voting.
class AddressBook {
 public:
  static constexpr Duration kFirstLookupsTimeout = 2s;

  explicit AddressBook(config::Config config);

  // Takes in new addresses, without waiting, and logs the changes. False if there were none.
  bool poll();
  // For a command, which would otherwise take every server with a name for silent at first.
  void await_first_lookups(Duration timeout = kFirstLookupsTimeout) {
    resolver_.await_first_lookups(timeout);
  }
  [[nodiscard]] bool awaits_lookup() const {  // Some name's first.
    return resolver_.problems().size() > resolver_.failures().size();
  }
  // Reads the file on another thread. A later poll() takes the servers' addresses from it, and
  // nothing else.
  void read_again(const config::Path& file);

  // Takes the servers from `list`, as config::with_members() does. Throws Error for a bad address.
  void follow(const nopaxos::MemberList& list);
  // The configuration, with the servers that it knows now.
  [[nodiscard]] const config::Config& config() const { return config_; }

  // Null if it has none. Of a name's several addresses, the one that its server listens on.
  [[nodiscard]] const net::Address* find(Member member) const;
  [[nodiscard]] std::optional<Member> member_with(const net::Address& address) const;
  [[nodiscard]] net::Address wildcard() const;  // Of the servers' family: a place to send from.
  [[nodiscard]] AddressesDigest digest() const;
  [[nodiscard]] std::vector<std::string> problems() const { return resolver_.problems(); }

 private:
  static constexpr Duration kLookupInterval = 2s;

  void adopt_file();
  void log_changes();

  config::Config file_;
  nopaxos::MemberList list_;
  config::Config config_;
  std::vector<Member> members_;  // In the order of the resolver's names.
  net::Resolver resolver_;
  std::future<config::Config> reading_;
  bool polled_ = false;
  std::string file_problem_;  // Logged already, as are these two.
  std::vector<std::string> logged_failures_;
  std::map<Member, net::Address> logged_addresses_;
};

}  // namespace tidelock::server
