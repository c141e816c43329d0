#include "api/administrator.h"

#include "api/calls.h"

namespace tidelock::api {

Administrator::Administrator(const config::Config& config, const seal::Keyring& keyring,
                             Millis timeout)
    : engine_(std::make_shared<Engine>(config, client::Settings{timeout, timeout},
                                       keyring.issue(leases::kOperator))) {}

Result<leases::Principal> Administrator::change(const leases::Administer& request) {
  return plain_call<leases::Principal>(*engine_, leases::Operation(request)).wait();
}

Result<std::vector<leases::Principal>> Administrator::list() {
  std::vector<leases::Principal> all;
  for (bool more = true; more;) {
    const leases::Request next = leases::ListPrincipals{all.empty() ? "" : all.back().name};
    Result<leases::Principals> page = plain_call<leases::Principals>(*engine_, next).wait();
    if (!page) return page.failure();
    all.insert(all.end(), page->principals.begin(), page->principals.end());
    more = page->more;
  }
  return all;
}

}  // namespace tidelock::api
