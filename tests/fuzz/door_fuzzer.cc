// What a client that has a key can put inside its datagrams.
#include "fuzz/input.h"
#include "seal/client_channel.h"
#include "server/sequencer/door.h"
#include "wire/codec.h"

namespace tidelock::fuzz {
namespace {

// Answers each request with its own body, as far as that fits.
struct Echo final : server::Door::Outlet {
  Echo() {
    client.hello(sent);
    door.from_client({home, sent}, now);
    door.from_client({home, hello_with_cookie}, now);
  }

  bool to_core(const nopaxos::Request& request) override {
    check(request.body.size() <= nopaxos::kMaxRequestBody, "a request fits a stamp");
    check(request.call != nopaxos::CallId{}, "no call passes for a notice");
    check(request.caller.credential == seal::kFirstCredential, "a caller cannot pose as another");
    wire::put(outputs, nopaxos::Output{request.caller.connection, request.call,
                                       request.body.substr(0, nopaxos::kMaxOutputBody)});
    return request.body.size() % 8 != 7;
  }

  void to_client(const net::Datagram& datagram) override {
    check(datagram.peer == home && datagram.bytes.size() <= wire::kMaxDatagram, "replies go home");
    if (client.answer_challenge(datagram.bytes, hello_with_cookie)) return;
    const std::optional messages = client.open(datagram.bytes, heard);
    check(client.connected(), "the second reply is a welcome");
    check(wire::decode_each<nopaxos::ToClient>(messages.value_or(""), [](auto&) {}),
          "replies are well formed");
  }

  const seal::Keyring keyring = seal::Keyring::generate();
  const net::Address home = net::Address::resolve("127.0.0.1:1");
  seal::ClientChannel client{keyring.issue(seal::kFirstCredential)};
  server::Throttle throttle;
  server::Door door{keyring, throttle, *this};
  Instant now;
  Bytes hello_with_cookie, sent, heard, outputs;
};

}  // namespace

void run(Input& input) {
  static Echo echo;
  echo.sent.clear();
  echo.outputs.clear();
  echo.client.seal(input.ConsumeBytesAsString(wire::kMaxMessage), echo.sent);
  echo.door.from_client({echo.home, echo.sent}, echo.now += 1ms);
  wire::decode_each<nopaxos::Output>(
      echo.outputs, [](const nopaxos::Output& output) { echo.door.from_core(output, echo.now); });
  echo.door.flush();
}

}  // namespace tidelock::fuzz
