#include "clock/chrony.h"

#include <fmt/core.h>

#include <boost/algorithm/string.hpp>
#include <cstdio>
#include <fstream>

namespace framelock::bench {
namespace {

Address command_address(const EmulatedEndpoint& client) { return client.real.plus(5); }

}  // namespace

void Chrony::start(const Address& address, const std::string& settings) {
  const std::string stem = folder_ / ("chrony-" + address.ip_string());
  std::ofstream(stem + ".conf") << fmt::format("pidfile {}.pid\nbindcmdaddress /\n{}", stem, settings);
  daemons_.emplace_back(
      std::vector<std::string>{"/usr/sbin/chronyd", "-x", "-d", "-4", "-U", "-f", stem + ".conf"},
      stem + ".log");
}

void Chrony::start_server(const EmulatedEndpoint& endpoint) {
  start(endpoint.real, fmt::format("local stratum 1\nallow 127.0.0.0/8\nbindaddress {}\nport {}\ncmdport 0\n",
                                   endpoint.real.ip_string(), endpoint.real.port));
}

void Chrony::start_client(const EmulatedEndpoint& endpoint, const std::vector<EmulatedEndpoint>& servers,
                          const std::string& options) {
  std::string settings = fmt::format(
      "port 0\nbindacqaddress {0}\nacquisitionport {1}\nbindcmdaddress {0}\ncmdport {2}\ncmdallow "
      "127.0.0.0/8\n",
      endpoint.real.ip_string(), endpoint.real.port, command_address(endpoint).port);
  for (const EmulatedEndpoint& server : servers) {
    settings += fmt::format("server {} port {} {}\n", server.front.ip_string(), server.front.port, options);
  }
  start(endpoint.real, settings);
}

std::optional<double> Chrony::error_ms(const EmulatedEndpoint& client) {
  const Address address = command_address(client);
  const auto command =
      fmt::format("chronyc -n -c -h {} -p {} tracking 2>&1", address.ip_string(), address.port);
  const std::unique_ptr<FILE, decltype(&pclose)> output(popen(command.c_str(), "r"), pclose);
  std::array<char, 512> line{};
  if (!output || fgets(line.data(), line.size(), output.get()) == nullptr) return std::nullopt;
  std::vector<std::string> fields;
  boost::split(fields, std::string(line.data()), [](char letter) { return letter == ','; });
  constexpr std::size_t kStratum = 2;
  constexpr std::size_t kSystemTime = 4;
  if (fields.size() <= kSystemTime || fields[kStratum] == "0") return std::nullopt;
  return std::stod(fields[kSystemTime]) * 1e3;
}

}  // namespace framelock::bench
