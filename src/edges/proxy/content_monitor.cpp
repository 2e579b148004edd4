#include "proxy/content_monitor.h"

#include <fmt/core.h>

#include "proxy/content_judge.h"
#include "proxy/shrinker.h"
#include "rtp/formats/fields.h"
#include "rtp/formats/jpeg_xs_picture.h"
#include "show/groups.h"

namespace framelock::proxy {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kVerdictLife = 1500ms;
/// A decoder of H.264 needs every frame, so those may queue.
constexpr int kMostWaitingH264 = 16;

/// A decoder can begin where there is a sequence parameter set.
bool is_key_frame(Bytes h264) {
  constexpr int kSequenceParameterSet = 7;
  for (std::size_t at = 0; at + 3 < h264.size(); ++at) {
    if (rtp::load<3>(h264, at) == 1 && (h264[at + 3] & 0x1f) == kSequenceParameterSet) return true;
  }
  return false;
}

/// JPEG XS without its boxes, which may hold a timecode. Each field has its own.
Buffer codestreams_of(const VideoFormat& format, Bytes picture) {
  Buffer codestreams;
  for (const Bytes field : rtp::fields_of(format, picture))
    rtp::append(codestreams, field.subspan(rtp::jpeg_xs::box_bytes(field)));
  return codestreams;
}

void raise_alarm(Status& status, const std::string& name, ContentFault fault, const ContentWatch& watch) {
  const auto text = [&](const char* state, Duration limit) {
    return fmt::format("{} has been {} for over {:g} s{}.", name, state, to_seconds(limit),
                       watch.counts_as_lost ? ", so it counts as lost" : "");
  };
  if (fault == ContentFault::kBlack) status.alarm("source_black", name, text("black", watch.black));
  if (fault == ContentFault::kFrozen) status.alarm("source_frozen", name, text("frozen", watch.frozen));
  if (fault == ContentFault::kSilent) status.alarm("source_silent", name, text("silent", watch.silent));
}

}  // namespace

struct ContentMonitor::Watched {
  Watched(Rate rate, ContentWatch watch, RtpFormat format)
      : watch(watch), format(format), judge(rate, watch) {}

  void find(MonoTime now, ContentFault found) {
    needs_each_frame = judge.suspects();
    fault = found;
    judged_at = now;
  }
  ContentFault fault_at(MonoTime now) const {
    return now < judged_at.load() + kVerdictLife ? fault.load() : ContentFault::kNone;
  }
  bool is_lost(MonoTime now) const { return watch.counts_as_lost && fault_at(now) != ContentFault::kNone; }

  const ContentWatch watch;
  const RtpFormat format;  ///< Of the stream that is judged.
  ContentJudge judge;      ///< A camera's is the looker's own, as its shrinker is.
  std::unique_ptr<Shrinker> shrinker;
  std::mutex hearing;  ///< A reload may pass a sound from one RTP thread to another.
  std::atomic<int> waiting = 0;
  /// H.264 is decoded from a key frame until it gives a picture that is well.
  std::atomic<bool> needs_each_frame = false;
  std::atomic<ContentFault> fault = ContentFault::kNone;
  std::atomic<MonoTime> judged_at = MonoTime::min();
  std::atomic<MonoTime> posted_at = MonoTime::min();
};

class ContentMonitor::Looker final : public rtp::ServiceLoop {
 public:
  Looker(const rtp::Setup& setup, rtp::Service& service, std::shared_ptr<AllWatched> watched)
      : ServiceLoop(setup, service), watched_(std::move(watched)) {}

  void post(MonoTime due, std::shared_ptr<Watched> camera, const rtp::Picture& picture) {
    ++camera->waiting;
    jobs_.post({due, std::move(camera), picture.frame, picture.pieces.copy(), picture.packets});
    loop().wake();
  }

 private:
  struct Job {
    MonoTime due;
    std::shared_ptr<Watched> camera;
    FrameNumber frame = 0;
    Buffer bytes;
    rtp::SequenceRange packets;
  };

  void on_show() override {
    const auto before = watched_->get();
    std::map<Id, std::shared_ptr<Watched>> all;
    const auto add = [&](Id id, const ContentWatch& watch, const RtpFormat& format) {
      const auto* const old = lookup(*before, id);
      const bool is_same = old != nullptr && (*old)->watch == watch && (*old)->format == format;
      all[id] = is_same ? *old : std::make_shared<Watched>(show().rate, watch, format);
    };
    const Site& venue = show().sites.at(show().nodes.at(self()).venue());
    for (const Id id : venue.cameras) {
      const Camera& camera = show().cameras.at(id);
      const auto* const source = std::get_if<RtpSource>(&camera.source);
      if (source != nullptr && camera.watch.black + camera.watch.frozen > 0s)
        add(id, camera.watch, source->proxy.value_or(source->picture).format);
    }
    for (const Id id : venue.sounds) {
      if (const Sound& sound = show().sounds.at(id); sound.rtp) add(id, sound.watch, sound.format);
    }
    watched_->publish(std::move(all));
  }

  MonoTime on_poll(MonoTime now) override {
    for (Job& job : jobs_.take()) queue_.emplace(job.due, std::move(job));
    if (queue_.empty()) return kNever;
    const Job job = std::move(queue_.extract(queue_.begin()).mapped());
    Watched& camera = *job.camera;
    const auto& format = std::get<VideoFormat>(camera.format);
    if (!camera.shrinker) camera.shrinker = make_shrinker(format);
    if (camera.shrinker) {
      camera.shrinker->shrink(
          {job.frame, Pieces(job.bytes), job.packets},
          [&](FrameNumber frame, const Tile& tile) { camera.find(now, camera.judge.see(frame, tile)); });
    } else {
      camera.find(now, camera.judge.see_coded(job.frame, codestreams_of(format, job.bytes)));
    }
    --camera.waiting;
    return now;
  }

  void on_status(MonoTime now, Status& status) override {
    for (const auto all = watched_->get(); const auto& [id, source] : *all)
      raise_alarm(status, show().name_of(id), source->fault_at(now), source->watch);
  }

  std::shared_ptr<AllWatched> watched_;
  Mailbox<Job> jobs_;
  std::multimap<MonoTime, Job> queue_;
};

ContentMonitor::ContentMonitor(const rtp::Setup& setup, const Intake& intake)
    : Service(setup,
              [](const Show& show, Id node) {
                return std::vector<Load>{{venue_of(show, show.nodes.at(node).venue()), 1}};
              }),
      intake_(intake),
      clock_(setup.clock) {
  start<Looker>("content", rtp::Priority::kBackground, 1, setup, watched_);
}

std::shared_ptr<ContentMonitor::Watched> ContentMonitor::find_in_use(Id source) const {
  const auto all = watched_->get();
  const auto* const found = lookup(*all, source);
  // One that counts as lost must stay so after its outputs have left it.
  return found != nullptr && ((*found)->watch.counts_as_lost || intake_.is_wanted(source)) ? *found : nullptr;
}

void ContentMonitor::look_at(const Camera& camera, const rtp::Picture& picture) {
  const std::shared_ptr<Watched> watched = find_in_use(camera.id);
  const auto& source = std::get<RtpSource>(camera.source);
  if (!watched || picture.is_again ||
      watched->format != (source.proxy ? *source.proxy : source.picture).format)
    return;
  const MonoTime now = clock_.now();
  const bool has_rested = watched->waiting == 0 && now >= watched->posted_at.load() + kLookEvery;
  if (std::get<VideoFormat>(watched->format).encoding == Encoding::kH264) {
    if (has_rested && is_key_frame(picture.bytes())) watched->needs_each_frame = true;
    if (!watched->needs_each_frame || watched->waiting >= kMostWaitingH264) return;
  } else if (!has_rested && !(watched->waiting == 0 && watched->is_lost(now))) {
    return;  // A lost one is looked at as often as can be, so that it is soon back.
  }
  watched->posted_at = now;
  // One that is in use goes first, but no other waits for so long that its verdict lapses.
  const MonoTime due = intake_.is_wanted(camera.id) ? now : now + kLookEvery;
  static_cast<Looker*>(thread_for(camera.venue))->post(due, watched, picture);
}

void ContentMonitor::listen_to(const Sound& sound, const rtp::Picture& samples) {
  if (const std::shared_ptr<Watched> watched = find_in_use(sound.id)) {
    const std::scoped_lock lock(watched->hearing);
    watched->find(clock_.now(), watched->judge.hear(samples.frame, sound.format, samples.bytes()));
  }
}

bool ContentMonitor::passes(Id source) const {
  const auto all = watched_->get();
  const auto* const found = lookup(*all, source);
  return found == nullptr || !(*found)->is_lost(clock_.now());
}

void drop_alarms_of_idle_sources(Status& status) {
  std::set<std::string> idle;
  for (const Metric& metric : status.metrics) {
    if (metric.name == "source_idle")
      idle.insert({metric.labels.at("camera"), metric.labels.at("camera") + "/data"});
  }
  std::erase_if(status.alarms, [&](const Alarm& alarm) {
    return idle.contains(alarm.subject) && (alarm.kind == "rtp_no_signal" || alarm.kind == "srt_no_call" ||
                                            alarm.kind.starts_with("source_"));
  });
}

}  // namespace framelock::proxy
