// Whatever a handler throws ends one connection, and the server goes on.
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <stdexcept>

#include "http/server.h"
#include "net/descriptor.h"

namespace tidelock::http {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class Thrower final : public Handler {
 public:
  explicit Thrower(Loop& loop) : loop_(loop) {}

  void handle(std::shared_ptr<Exchange> exchange) override {
    const auto fail = [] { throw std::length_error("too long"); };
    const std::string& path = exchange->request().path;
    if (path == "/at-once") return fail();
    if (path == "/odd") throw 7;
    if (path == "/later") return loop_.post(contained(exchange, fail));
    if (path == "/in-a-stream") return exchange->begin_stream({.body = "first"}, fail);
    exchange->respond({});
  }

  [[nodiscard]] Response refusal(Status status, std::string_view why) const override {
    return {status, std::string(why)};
  }

 private:
  Loop& loop_;
};

// All that the server sends before it closes the connection.
std::string get(const Server& server, const std::string& path) {
  const std::string& url = server.url();
  const std::size_t start = url.find("//") + 2;
  const auto address = net::Address::resolve(url.substr(start, url.size() - start - 1));
  const net::Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0), "open a socket");
  net::require(::connect(socket.get(), address.raw(), address.size()), "connect");
  const std::string request = "GET " + path + " HTTP/1.1\r\nConnection: close\r\n\r\n";
  EXPECT_EQ(::send(socket.get(), request.data(), request.size(), 0), std::ssize(request));
  std::array<char, 4096> answer{};
  const ssize_t size = ::recv(socket.get(), answer.data(), answer.size(), MSG_WAITALL);
  return {answer.data(), static_cast<std::size_t>(std::max<ssize_t>(size, 0))};
}

TEST(HttpServer, AnExceptionEndsOnlyItsOwnConnection) {
  Server server({net::Address::resolve("127.0.0.1:0")}, {});
  server.start([](Loop& loop) { return std::make_unique<Thrower>(loop); });
  for (const char* path : {"/at-once", "/odd", "/later"}) {
    EXPECT_THAT(get(server, path), StartsWith("HTTP/1.1 500"));
  }
  EXPECT_THAT(get(server, "/in-a-stream"), EndsWith("first\r\n")) << "it has no last chunk";
  EXPECT_THAT(get(server, "/"), StartsWith("HTTP/1.1 200"));
}

}  // namespace
}  // namespace tidelock::http
