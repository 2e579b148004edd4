#include "hand_off/encoder.h"

#include <fmt/core.h>
#include <poll.h>

#include "hand_off/ffmpeg_command.h"
#include "hand_off/matroska.h"
#include "hand_off/transport_stream.h"
#include "show/input_error.h"

namespace framelock::hand_off {
namespace {

constexpr Duration kLookEvery = 50ms;
constexpr Duration kTimeToFinish = 300ms;
constexpr std::size_t kReadBytes = 1 << 16;

}  // namespace

std::string list_codecs() {
  ChildPipe pipe(SOCK_STREAM);
  Child ffmpeg(Child::Wiring{{-1, pipe.far.get(), -1}}, {"ffmpeg", "-hide_banner", "-codecs"});
  pipe.far = {};
  std::string codecs;
  std::string part(kReadBytes, '\0');
  for (ssize_t size = 0; (size = ::read(pipe.near.get(), part.data(), part.size())) > 0;)
    codecs.append(part, 0, size);
  if (ffmpeg.wait(Encoder::kPatience) != 0)
    throw InputError("cannot run ffmpeg: install it, as by `apt install ffmpeg`");
  return codecs;
}

Encoder::Encoder(Streams streams, const std::string& video_rate, const std::string& destination,
                 std::function<void(Bytes)> sink)
    : streams_(std::move(streams)),
      ffmpeg_(Child::Wiring{{pipe_.far.get(), destination == kToSink ? pipe_.far.get() : -1, -1}},
              ffmpeg_command(streams_, video_rate, destination)) {
  pipe_.far = {};
  write(matroska_header(streams_), {});
  reader_ = std::jthread([this, sink = std::move(sink)] { read(sink); });
}

Encoder::~Encoder() {
  shutdown(pipe_.near.get(), SHUT_WR);
  ffmpeg_.wait(kTimeToFinish);
  shutdown(pipe_.near.get(), SHUT_RD);
}

void Encoder::add(const Frame& frame, const std::stop_token& stop) {
  write_matroska(streams_, frame, bytes_);
  write(bytes_, stop);
}

/// It counts its waits and not the time, so that a pause of the whole machine is not laid to ffmpeg.
void Encoder::write(Bytes bytes, const std::stop_token& stop) {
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

void Encoder::read(const std::function<void(Bytes)>& sink) const {
  Buffer bytes(kReadBytes);
  std::size_t held = 0;
  for (ssize_t size = 0; (size = ::read(pipe_.near.get(), &bytes[held], bytes.size() - held)) > 0;) {
    const std::size_t all = held + size;
    held = all % TransportStream::kPacketBytes;
    if (held == all) continue;
    sink(Bytes(bytes).first(all - held));
    std::ranges::copy(Bytes(bytes).subspan(all - held, held), bytes.begin());
  }
}

}  // namespace framelock::hand_off
