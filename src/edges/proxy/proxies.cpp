#include "proxy/proxies.h"

#include <algorithm>
#include <deque>

#include "proxy/shrinker.h"
#include "proxy/test_card.h"

namespace framelock::proxy {
namespace {

constexpr int kCamerasPerThread = 4;
constexpr int kMaxThreads = 8;
/// For each camera. A thread that falls further behind drops the oldest.
constexpr Duration kMaxBacklog = 80ms;
constexpr Duration kAlarmAfter = 5s;

/// What the camera's proxy is made from. Empty for a synthetic camera.
std::optional<VideoFormat> source_format(const Camera& camera) {
  const auto* const source = std::get_if<RtpSource>(&camera.source);
  return source != nullptr
             ? std::optional(std::get<VideoFormat>(source->proxy.value_or(source->picture).format))
             : std::nullopt;
}

class Maker final : public rtp::ServiceLoop {
 public:
  struct Job {
    Id camera{};
    VideoFormat format;
    FrameNumber frame = 0;
    Buffer bytes;
    rtp::SequenceRange packets;
  };

  Maker(const rtp::Setup& setup, rtp::Service& gateway, Intake& intake, const Latest<Timebase>& timebase)
      : ServiceLoop(setup, gateway), intake_(intake), timebase_(timebase) {}

  void post(Id camera, const VideoFormat& format, const rtp::Picture& picture) {
    // JPEG XS gets a card, which needs only the number.
    Buffer bytes = format.encoding == Encoding::kJpegXs ? Buffer() : picture.pieces.copy();
    Job job{camera, format, picture.frame, std::move(bytes), picture.packets};
    const auto is_sibling = [&](const Job& other) { return other.camera == camera; };
    const std::scoped_lock lock(mutex_);
    if (std::count_if(jobs_.begin(), jobs_.end(), is_sibling) >= most_waiting_) {
      jobs_.erase(std::find_if(jobs_.begin(), jobs_.end(), is_sibling));
      ++skipped_;
    }
    jobs_.push_back(std::move(job));
    loop().wake();
  }

 private:
  struct Stream {
    const Camera* camera = nullptr;
    std::optional<VideoFormat> format;
    std::unique_ptr<Shrinker> shrinker;
    std::optional<TestCard> card;
    FrameNumber last_frame = 0;
    FrameNumber fruitless = 0;  ///< Pictures since the last that gave a proxy.
  };

  void on_show() override {
    std::map<Id, Stream> kept;
    for (const Id id : show().sites.at(show().nodes.at(self()).venue()).cameras) {
      if (!serves(id)) continue;
      const Camera& camera = show().cameras.at(id);
      Stream& stream = kept[id] = std::move(streams_[id]);
      if (const auto format = source_format(camera); format != stream.format) {
        stream = {.format = format, .shrinker = format ? make_shrinker(*format) : nullptr};
      }
      stream.camera = &camera;
    }
    streams_ = std::move(kept);
    const std::scoped_lock lock(mutex_);
    most_waiting_ = show().rate.frames_in(kMaxBacklog);
  }

  MonoTime on_poll(MonoTime now) override {
    const MonoTime next_cards = draw_due_cards(now);
    const auto job = take_job();
    if (!job) return next_cards;
    Stream* const stream = lookup(streams_, job->camera);
    if (stream == nullptr || stream->format != job->format) return now;
    if (!stream->shrinker) {
      draw_card(*stream, job->frame, "no proxy stream");
      return now;
    }
    ++stream->fruitless;
    const auto sink = [&](FrameNumber frame, const Tile& tile) { deliver(*stream, frame, tile); };
    if (!stream->shrinker->shrink({job->frame, Pieces(job->bytes), job->packets}, sink)) ++undecodable_;
    return now;
  }

  void on_status(MonoTime /*now*/, Status& status) override {
    const Labels labels{{"thread", std::to_string(index())}};
    status.add("proxy_frames_total", labels, static_cast<double>(made_));
    status.add("proxy_skipped_frames_total", labels, static_cast<double>(skipped_));
    status.add("proxy_undecodable_frames_total", labels, static_cast<double>(undecodable_));
    for (const auto& [id, stream] : streams_) {
      if (stream.fruitless < show().rate.frames_in(kAlarmAfter) || !intake_.is_wanted(stream.camera->proxy))
        continue;
      status.alarm(
          "proxy_undecodable", stream.camera->name,
          stream.camera->name + " has no proxy, since its stream does not decode as " +
              stream.format->to_string() +
              (stream.format->encoding == Encoding::kH264 ? ": it needs an SPS and a PPS with each key frame"
                                                          : ""));
    }
  }

  std::optional<Job> take_job() {
    const std::scoped_lock lock(mutex_);
    if (jobs_.empty()) return std::nullopt;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

  MonoTime draw_due_cards(MonoTime now) {
    const Timebase timebase = *timebase_.get();
    if (!timebase.locked) return now + show().rate.period();
    const FrameNumber current = show().rate.frame_at(timebase.show(now));
    if (std::exchange(lock_, timebase.lock) != timebase.lock) drawn_ = current - 1;
    for (drawn_ = std::max(drawn_, current - show().rate.frames_in(kMaxBacklog)); drawn_ < current;) {
      ++drawn_;
      for (auto& [id, stream] : streams_) {
        if (!stream.format && intake_.is_wanted(stream.camera->proxy)) draw_card(stream, drawn_, "");
      }
    }
    return timebase.mono(show().rate.capture(current + 1));
  }

  void draw_card(Stream& stream, FrameNumber frame, std::string_view note) {
    if (!stream.card) stream.card.emplace(stream.camera->name, show().rate, note);
    deliver(stream, frame, stream.card->draw(frame));
  }

  void deliver(Stream& stream, FrameNumber frame, const Tile& tile) {
    stream.fruitless = 0;
    if (std::exchange(stream.last_frame, frame) == frame) return;
    intake_.deliver(stream.camera->proxy, frame, encoder_.encode(tile));
    ++made_;
  }

  Intake& intake_;
  const Latest<Timebase>& timebase_;

  std::map<Id, Stream> streams_;
  JpegEncoder encoder_;
  std::uint32_t lock_ = 0;
  FrameNumber drawn_ = 0;
  std::uint64_t made_ = 0;
  std::uint64_t undecodable_ = 0;
  std::atomic<std::uint64_t> skipped_ = 0;
  std::mutex mutex_;
  std::deque<Job> jobs_;
  FrameNumber most_waiting_ = 1;
};

/// A test card costs little beside shrinking a real picture.
std::vector<Load> cameras_shown(const Show& show, Id gateway) {
  std::vector<Load> loads;
  for (const Id id : show.sites.at(show.nodes.at(gateway).venue()).cameras) {
    const Camera& camera = show.cameras.at(id);
    loads.push_back({id, source_format(camera) ? camera.mbps : show.flows.at(camera.proxy).mbps});
  }
  return loads;
}

}  // namespace

Proxies::Proxies(const rtp::Setup& setup, Intake& intake, const Latest<Timebase>& timebase)
    : Service(setup, cameras_shown), intake_(intake) {
  const std::vector<Id>& cameras = setup.show->sites.at(setup.show->nodes.at(setup.self).venue()).cameras;
  const auto real = std::count_if(cameras.begin(), cameras.end(), [&](Id id) {
    return source_format(setup.show->cameras.at(id)).has_value();
  });
  const int count = std::min(1 + static_cast<int>(real) / kCamerasPerThread, kMaxThreads);
  start<Maker>("proxy", rtp::Priority::kBackground, count, setup, intake, timebase);
}

void Proxies::offer(const Camera& camera, const rtp::Picture& picture) {
  if (!intake_.is_wanted(camera.proxy)) return;
  const VideoFormat format = source_format(camera).value();
  if (format.encoding == Encoding::kJpeg && format.width <= kWidestProxy) {
    intake_.deliver(camera.proxy, picture.frame, picture.bytes());
  } else if (auto* const maker = static_cast<Maker*>(thread_for(camera.id))) {
    maker->post(camera.id, format, picture);
  }
}

}  // namespace framelock::proxy
