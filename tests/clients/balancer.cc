// Checks what docs/gateway.md says of its configuration of HAProxy.
#include <fmt/core.h>

#include <csignal>

#include "base/error.h"
#include "clients/stage.h"

namespace tidelock::clients {
namespace {

// The script runs in the cluster's folder. Its `ask` gets a path through HAProxy, over TLS.
void expect(const Stage& stage, std::string_view claim, std::string_view script) {
  const std::string command = fmt::format(R"sh(
      cd '{}' || exit
      ask() {{
        curl -sfN --noproxy '*' --max-time 60 --cacert gateways.pem \
          -H "Authorization: Bearer $(cat client.key)" "$TIDELOCK_TLS_GATEWAY/$1"
      }}
      {})sh",
                                          stage.folder.path().string(), script);
  if (std::system(command.c_str()) != 0) throw Error("it is not true that {}", claim);
  fmt::print("{}\n", claim);
}

void run() {
  Stage stage;
  // HAProxy takes the gateways in turn, so some of these watches go to each.
  expect(stage, "watches stream through HAProxy", R"sh(
      for i in 1 2 3 4; do
        { ask v1/watch >watch-$i; touch ended; } &
        until [ -s watch-$i ] || [ -e ended ]; do sleep 0.05; done
      done
      sleep 4  # Until a new server has passed a few checks, one failure drops it.
      [ ! -e ended ])sh");

  // HAProxy's default checks would need over 10 s, and would then leave the watch open.
  stage.gateways->signal(1, SIGSTOP);
  expect(stage, "a hung gateway's requests are ended",
         "timeout 8 sh -c 'until [ -e ended ]; do sleep 0.05; done'");
  expect(stage, "the other gateway serves on", "ask healthz && ask healthz");

  stage.gateways->signal(0, SIGKILL);
  stage.gateways->start(0, "printer.example.com");
  expect(stage, "a certificate for another name gets no request",
         "for i in $(seq 10); do ! ask healthz && sleep 0.2 || exit 1; done");
}

}  // namespace
}  // namespace tidelock::clients

int main() try { tidelock::clients::run(); } catch (const std::exception& error) {
  fmt::print(stderr, "balancer: {}\n", error.what());
  return 1;
}
