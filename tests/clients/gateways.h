#pragma once

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <optional>

#include "base/error.h"
#include "config/config.h"
#include "net/entropy.h"
#include "server/process/process.h"

namespace tidelock::clients {

// Two gateways behind a real HAProxy, as docs/gateway.md configures it, on a loopback address of
// their own. The commands that we run find HAProxy in TIDELOCK_TLS_GATEWAY, and an extra port
// without TLS in TIDELOCK_GATEWAY. The gateways find their cluster in TIDELOCK_CONFIG.
class Gateways {
 public:
  static constexpr std::size_t kCount = 2;
  static constexpr std::string_view kDocumentedName = "gateway.example.com";

  explicit Gateways(const config::Path& folder) : folder_(folder) {
    make_certificate("gateways.pem", "-subj /CN=authority");
    issue("tidelock.pem", "IP:" + host_);
    for (std::size_t i = 0; i < kCount; ++i) start(i);
    std::ofstream(folder / "haproxy.cfg")
        << "global\n  maxconn 400\n  nbthread 1\n"
        << absl::StrReplaceAll(documented_config(), {{"/etc/haproxy", folder.string()},
                                                     {":443", host_ + ":7489"},
                                                     {"10.0.0.30:7481", host_ + ":7491"},
                                                     {"10.0.0.31:7481", host_ + ":7492"}})
        << fmt::format("  bind {}:7490\n", host_);
    haproxy_.emplace(server::Process::spawn(
        {"/usr/sbin/haproxy", {"-db", "-f", folder / "haproxy.cfg"}, folder / "haproxy.log"},
        tether_));
    await_health(7489);
    ::setenv("TIDELOCK_TLS_GATEWAY", fmt::format("https://{}:7489", host_).c_str(), 1);
    ::setenv("TIDELOCK_GATEWAY", fmt::format("http://{}:7490", host_).c_str(), 1);
  }

  void start(std::size_t index, std::string_view certified_name = kDocumentedName) {
    const std::string certificate = folder_ / fmt::format("gateway-{}.pem", index);
    issue(certificate, fmt::format("DNS:{}", certified_name));
    gateways_[index].emplace(
        server::Process::spawn({TIDELOCK_PROGRAM,
                                {"gateway", "--listen", fmt::format("{}:{}", host_, 7491 + index),
                                 "--threads", "2", "--timeout", "300ms", "--certificate",
                                 certificate, "--certificate-key", certificate + ".key"},
                                folder_ / fmt::format("gateway-{}.log", index)},
                               tethers_[index].emplace()));
    await_health(7491 + index);
  }

  void signal(std::size_t index, int number) { gateways_[index]->signal(number); }

 private:
  static std::string documented_config() {
    std::ifstream file(GATEWAY_MANUAL);
    const std::string manual(std::istreambuf_iterator<char>(file), {});
    const std::size_t begin = manual.find("listen tidelock\n");
    if (begin == std::string::npos) throw Error("{} does not configure HAProxy", GATEWAY_MANUAL);
    return manual.substr(begin, manual.find("```", begin) - begin);
  }

  static void must(const std::string& command) {
    if (std::system(command.c_str()) != 0) throw Error("this failed: {}", command);
  }

  // HAProxy finds a certificate's key by adding .key to its name.
  void make_certificate(std::string_view file, std::string_view flags) const {
    must(
        fmt::format("cd '{0}' && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 "
                    "-nodes -out '{1}' -keyout '{1}.key' {2} 2>>openssl.log",
                    folder_.string(), file, flags));
  }

  void issue(std::string_view file, std::string_view name) const {
    make_certificate(file,
                     fmt::format("-CA gateways.pem -CAkey gateways.pem.key -subj /CN=server "
                                 "-addext basicConstraints=CA:FALSE -addext subjectAltName={}",
                                 name));
  }

  void await_health(std::size_t port) const {
    must(
        fmt::format("timeout 60 sh -c \"until curl -ksfo /dev/null --noproxy '*' "
                    "https://{}:{}/healthz; do sleep 0.05; done\"",
                    host_, port));
  }

  static unsigned random_octet() { return 1 + net::system_entropy() % 254; }

  config::Path folder_;
  std::string host_ = fmt::format("127.{}.{}.{}", random_octet(), random_octet(), random_octet());
  server::Tether tether_;
  std::array<std::optional<server::Tether>, kCount> tethers_;
  std::array<std::optional<server::Process>, kCount> gateways_;
  std::optional<server::Process> haproxy_;
};

}  // namespace tidelock::clients
