#include "sidecar/ffmpeg.h"

#include <fmt/core.h>
#include <poll.h>

#include <sstream>

#include "show/input_error.h"

namespace framelock::sidecar {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kTimeToFinish = 300ms;
constexpr std::size_t kReadBytes = 1 << 16;

Child::Wiring wiring(int input, int output, const Confinement* confinement) {
  return {.streams = {input, output, -1},
          .prepare = [confinement] { return confinement == nullptr || confinement->enter(); }};
}

}  // namespace

std::string list_codecs(const Confinement* confinement) {
  ChildPipe pipe(SOCK_STREAM);
  Child ffmpeg(wiring(-1, pipe.far.get(), confinement), {"ffmpeg", "-hide_banner", "-codecs"});
  pipe.far = {};
  std::string codecs;
  std::string part(kReadBytes, '\0');
  for (ssize_t size = 0; (size = ::read(pipe.near.get(), part.data(), part.size())) > 0;)
    codecs.append(part, 0, size);
  if (ffmpeg.wait(Ffmpeg::kPatience) != 0)
    throw InputError(fmt::format("cannot run ffmpeg{}: install it, as by `apt install ffmpeg`",
                                 confinement != nullptr ? " confined" : ""));
  return codecs;
}

bool has_line(const std::string& codecs, std::string_view start, std::string_view word) {
  std::istringstream lines(codecs);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(start) && line.find(word) != std::string::npos) return true;
  }
  return false;
}

Ffmpeg::Ffmpeg(const std::vector<std::string>& command, Sink sink, const Confinement* confinement)
    : ffmpeg_(wiring(pipe_.far.get(), sink ? pipe_.far.get() : -1, confinement), command) {
  pipe_.far = {};
  if (sink) reader_ = std::jthread([this, sink = std::move(sink)] { read(sink); });
}

Ffmpeg::~Ffmpeg() {
  shutdown(pipe_.near.get(), SHUT_WR);
  ffmpeg_.wait(kTimeToFinish);
  shutdown(pipe_.near.get(), SHUT_RD);
}

/// It counts its waits and not the time, so that a pause of the whole machine is not laid to ffmpeg.
void Ffmpeg::write(Bytes bytes, const std::stop_token& stop) {
  for (int waits = 0; !bytes.empty() && !stop.stop_requested();) {
    const ssize_t size = send(pipe_.near.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size > 0) {
      bytes = bytes.subspan(size);
      waits = 0;
      continue;
    }
    if (errno != EAGAIN)
      throw std::runtime_error(
          fmt::format("ffmpeg ended with status {}", ffmpeg_.wait(kPatience).value_or(0)));
    if (++waits > kPatience / kLookEvery) throw std::runtime_error("ffmpeg has hung");
    pollfd room{pipe_.near.get(), POLLOUT, 0};
    poll(&room, 1, kLookEvery / 1ms);
  }
}

void Ffmpeg::read(const Sink& sink) const {
  Buffer part(kReadBytes);
  Buffer held;
  for (ssize_t size = 0; (size = ::read(pipe_.near.get(), part.data(), part.size())) > 0;) {
    held.insert(held.end(), part.begin(), part.begin() + size);
    held.erase(held.begin(), held.begin() + static_cast<std::ptrdiff_t>(sink(held)));
  }
}

}  // namespace framelock::sidecar
