#include "show/lookups.h"

#include <netdb.h>

#include <future>
#include <map>
#include <thread>

namespace framelock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kLongestWait = 1s;
constexpr Duration kShortestWait = 50ms;

struct Question {
  Clock::time_point asked = Clock::time_point::min();
  std::future<NameAnswer> answer;  ///< Not valid once it has been taken.

  bool is_open() const { return answer.valid() && answer.wait_for(0s) != std::future_status::ready; }

  /// Nothing can interrupt the C library's look-up, so nobody waits for its thread.
  void ask(const std::string& name) try {
    std::packaged_task<NameAnswer()> task([name] { return ask_system(name); });
    asked = Clock::now();
    answer = task.get_future();
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    // No thread can be started, which is as if the name server had not answered.
    std::promise<NameAnswer> none;
    none.set_value(std::nullopt);
    answer = none.get_future();
  }
};

/// This thread's, by name.
std::map<std::string, Question>& questions() {
  thread_local std::map<std::string, Question> all;
  return all;
}

}  // namespace

NameAnswer ask_system(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &hints, &first) == EAI_AGAIN) return std::nullopt;
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(first, freeaddrinfo);
  std::vector<Address> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, ip.data(), ip.size(), nullptr, 0, NI_NUMERICHOST);
    if (const auto address = Address::parse_ip(ip.data())) addresses.push_back(*address);
  }
  return addresses;
}

NameAnswer ask_briefly(const std::string& name) {
  Question& question = questions()[name];
  if (!question.is_open()) question.ask(name);
  Clock::time_point oldest = question.asked;
  for (const auto& [other_name, other] : questions()) {
    if (other.is_open()) oldest = std::min(oldest, other.asked);
  }
  question.answer.wait_until(std::max(oldest + kLongestWait, question.asked + kShortestWait));
  return question.is_open() ? std::nullopt : question.answer.get();
}

NameAnswer ask_in_background(const std::string& name, Duration period) {
  Question& question = questions()[name];
  if (question.is_open()) return std::nullopt;
  NameAnswer answer = question.answer.valid() ? question.answer.get() : std::nullopt;
  if (question.asked <= Clock::now() - period) question.ask(name);
  return answer;
}

}  // namespace framelock
