#include "rtp/egress.h"

#include <deque>
#include <fstream>

#include "rtp/output.h"
#include "rtp/sdp.h"
#include "rtp/sockets.h"

namespace framelock::rtp {
namespace {

/// For each output. A thread that has been held up for longer skips to the present.
constexpr std::size_t kMaxWaitingFrames = 2;

/// A reader never sees half a file. Throws std::system_error.
void replace_file(const std::filesystem::path& file, const std::string& text) {
  std::filesystem::create_directories(file.parent_path());
  const std::filesystem::path draft = file.string() + ".new";
  checked((std::ofstream(draft) << text << std::flush) ? 0 : -1, "cannot write " + file.string());
  std::filesystem::rename(draft, file);
}

class Sender final : public GatewayThread {
 public:
  using GatewayThread::GatewayThread;

  void post(const Playout& playout) {
    const std::scoped_lock lock(mutex_);
    auto* const waiting = lookup(waiting_, playout.output);
    if (waiting == nullptr) return;
    if (waiting->size() == kMaxWaitingFrames) waiting->pop_front();
    waiting->push_back(playout);
    loop().wake();
  }

 private:
  struct Stream {
    RtpOutput setting;
    VideoFormat format;
    std::optional<Output> output;
    std::optional<UdpSocket> socket;
    std::string sdp;
    std::string error;  ///< Until the socket is open and the SDP file written.
  };

  void on_show() override {
    std::map<Id, Stream> kept;
    for (const auto& [id, output] : show().outputs) {
      const Delivery* const delivery = output.delivery_to(self());
      if (delivery == nullptr || !delivery->rtp || !serves(id)) continue;
      const Stream* const old = lookup(streams_, id);
      if (old != nullptr && old->setting == delivery->rtp && old->format == output.format) {
        kept.insert(streams_.extract(id));
      }
      Stream& stream = kept[id];
      if (!stream.output) start(stream, output, *delivery->rtp);
      const std::string sdp = describe(show(), output, *delivery);
      if (std::exchange(stream.sdp, sdp) != sdp) open(stream);
    }
    streams_ = std::move(kept);
    const std::scoped_lock lock(mutex_);
    std::erase_if(waiting_, [&](const auto& entry) { return !streams_.contains(entry.first); });
    for (const auto& [id, stream] : streams_) waiting_.try_emplace(id);
  }

  void start(Stream& stream, const framelock::Output& output, const RtpOutput& setting) const {
    stream.setting = setting;
    stream.format = output.format.value();
    stream.output.emplace(
        output.name, stream.format, setting.layers, show().rate, show().packet_bytes(),
        [&stream](const Batch& batch) { return stream.socket && stream.socket->send(batch); });
  }

  static void open(Stream& stream) {
    try {
      if (!stream.socket) stream.socket = open_output(stream.setting);
      replace_file(stream.setting.sdp, stream.sdp);
      stream.error.clear();
    } catch (const std::system_error& error) {
      stream.error = error.what();
    }
  }

  MonoTime on_poll(MonoTime now) override {
    std::vector<Playout> due;
    {
      const std::scoped_lock lock(mutex_);
      for (auto& [id, waiting] : waiting_) {
        for (; !waiting.empty(); waiting.pop_front()) due.push_back(std::move(waiting.front()));
      }
    }
    for (const Playout& playout : due) play(now, streams_.at(playout.output), playout);
    MonoTime next = kNever;
    for (auto& [id, stream] : streams_) next = std::min(next, stream.output->poll(now));
    return next;
  }

  void play(MonoTime now, Stream& stream, const Playout& playout) {
    std::vector<Bytes> pictures;
    for (const PicturePtr& layer : playout.layers) {
      layer->copy_to(copies_.at(pictures.size()));
      pictures.emplace_back(copies_[pictures.size()]);
    }
    stream.output->play(now, playout.frame, playout.repeat, pictures);
    stream.output->poll(now);
  }

  void on_status(MonoTime now, Status& status) override {
    for (auto& [id, stream] : streams_) {
      const std::string& name = show().outputs.at(id).name;
      if (!stream.error.empty()) open(stream);
      if (!stream.error.empty()) status.alarm("rtp_out_setup", name, name + ": " + stream.error);
      stream.output->report(now, status);
    }
  }

  std::map<Id, Stream> streams_;
  std::array<Buffer, kMaxLayers> copies_;
  std::mutex mutex_;
  std::map<Id, std::deque<Playout>> waiting_;
};

}  // namespace

Egress::Egress(const Setup& setup) {
  start<Sender>("rtp out", Priority::kMedia, setup.show->nodes.at(setup.self).workers, setup);
}

void Egress::hand_on(const Playout& playout) {
  static_cast<Sender&>(thread_for(playout.output)).post(playout);
}

}  // namespace framelock::rtp
