#include "drill/emulator/process.h"

#include <fmt/core.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <fstream>

#include "drill/emulator/emulator.h"
#include "io/child.h"
#include "time/rate.h"
#include "wire/codec.h"

namespace framelock {
namespace {

using Unix = boost::asio::local::stream_protocol;

/// An abstract name, since a socket's path may have only 107 bytes.
Unix::endpoint socket_for(const std::filesystem::path& plan_file) {
  const auto hash = std::filesystem::hash_value(std::filesystem::canonical(plan_file));
  return {'\0' + fmt::format("framelock-emulator-{:x}", hash)};
}

void write_value(std::ostream& out, const auto& value) {
  const Buffer bytes = encode(value);
  out << bytes.size() << '\n' << std::string(bytes.begin(), bytes.end()) << std::flush;
}

template <class Value>
std::optional<Value> read_value(std::istream& in) {
  constexpr std::size_t kMaxBytes = 64 << 20;
  std::size_t size = 0;
  if (!(in >> size).ignore() || size > kMaxBytes) return std::nullopt;
  std::string bytes(size, 0);
  if (!in.read(bytes.data(), static_cast<std::streamsize>(size))) return std::nullopt;
  return decode<Value>(Buffer(bytes.begin(), bytes.end()));
}

}  // namespace

struct EmulatorProcess::Running {
  boost::asio::io_context context;
  std::optional<Child> child;
  Unix::iostream stream{Unix::socket(context)};
};

EmulatorProcess::EmulatorProcess(const std::filesystem::path& program, const EmulatorPlan& plan,
                                 const std::filesystem::path& plan_file)
    : running_(std::make_unique<Running>()) {
  std::ofstream file(plan_file, std::ios::binary);
  write_value(file, plan);
  if (!file) throw std::runtime_error(plan_file.string() + ": cannot write the link emulator's plan");

  Unix::acceptor acceptor(running_->context, socket_for(plan_file));
  Child& child = running_->child.emplace(std::vector<std::string>{program, "emulator", plan_file});
  for (pollfd waiting{acceptor.native_handle(), POLLIN}; poll(&waiting, 1, 20) <= 0;) {
    if (const auto status = child.status()) {
      throw std::runtime_error(fmt::format("the link emulator could not start (status {})", *status));
    }
  }
  acceptor.accept(running_->stream.socket());
}

EmulatorProcess::~EmulatorProcess() = default;

pid_t EmulatorProcess::pid() const { return running_->child->pid(); }

void EmulatorProcess::start(ShowTime zero) {
  running_->stream << "start " << zero.time_since_epoch().count() << std::endl;
}

EmulatorReport EmulatorProcess::report() {
  running_->stream << "report" << std::endl;
  auto report = read_value<EmulatorReport>(running_->stream);
  if (!report) throw std::runtime_error("the link emulator has died");
  return std::move(*report);
}

EmulatorReport EmulatorProcess::finish() {
  EmulatorReport last = report();
  running_->stream.close();
  running_->child->wait(3s);
  return last;
}

void serve_emulator(const std::filesystem::path& plan_file) {
  std::ifstream file(plan_file, std::ios::binary);
  const auto plan = read_value<EmulatorPlan>(file);
  if (!plan) throw std::runtime_error(plan_file.string() + ": not a plan that `framelock drill` wrote");
  Emulator emulator(*plan);
  Unix::iostream parent(socket_for(plan_file));
  for (std::string order; parent >> order;) {
    if (Duration::rep zero_ns = 0; order == "start" && parent >> zero_ns) {
      emulator.start(MonoTime(Duration(zero_ns) - tai_ahead_of_utc()));
    } else {
      write_value(parent, emulator.report());
    }
  }
}

}  // namespace framelock
