find_package(Boost 1.81 CONFIG REQUIRED COMPONENTS url GLOBAL)
find_package(OpenSSL REQUIRED GLOBAL)
# Only this library includes Beast and Asio, which are slow to compile. server.h names neither.
tidelock_library(http tidelock_net absl::any_invocable absl::function_ref absl::strings Boost::url
                 OpenSSL::SSL)
