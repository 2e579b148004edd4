#include "desk/api/panels/panels.h"

#include "desk/api/panels/labels.h"
#include "desk/api/reports.h"
#include "schedule/sound_levels.h"

namespace framelock {
namespace {

constexpr Duration kAnnouncePeriod = 10ms;

/// Whether each number that the two lists both give out still means the same thing.
bool agree(const std::vector<Id>& was, const std::vector<Id>& now) {
  const auto [old, fresh] = std::ranges::mismatch(
      was, now, [](Id one, Id other) { return one == other || one == Id{} || other == Id{}; });
  return old == was.end() || fresh == now.end();
}

/// Without the numbers that are free.
template <class Numbers>
void fill_numbers(Numbers& numbers, const std::vector<Id>& things) {
  numbers.clear();
  for (std::size_t number = 0; number < things.size(); ++number) {
    if (things[number] != Id{}) numbers.emplace(things[number], number);
  }
}

/// To a panel, a camera's sound has the camera's number. So has whatever follows that camera.
Id numbered_source(const Show& show, const Output& output, const Sources& sources, std::size_t level) {
  const SoundLevel& config = output.sound.at(level);
  if (sound_entry(output, sources, level, kFollow) == kFollow && config.follow != Follow::kNothing)
    return sources.at(config.layer);
  const Sound* sound = lookup(show.sounds, sound_on(show, output, sources, level));
  return sound == nullptr ? Id{} : sound->camera != Id{} ? sound->camera : sound->id;
}

}  // namespace

Panels::Panels(ApiContext& context) : context_(context) {
  follow_show();
  if (!config().panels.listen.is_set()) return;
  serve_bytes(context_.thread, config().panels.listen, [this](ByteStream& stream) { return accept(stream); });
  context_.thread.every(kAnnouncePeriod, [this] {
    if (show_ != context_.desk_handle.show()) follow_show();
    announce();
  });
}

void Panels::follow_show() {
  const ShowPtr old_show = std::exchange(show_, context_.desk_handle.show());
  const auto labels_read = std::exchange(labels_, {});
  fill_numbers(sources_, config().cameras);
  fill_numbers(destination_numbers_, config().outputs);
  productions_.clear();
  for (const auto& [output, number] : destination_numbers_) {
    const Id production = show_->outputs.at(output).production;
    if (std::ranges::count(config().panels.productions, production) > 0) {
      productions_.insert(production);
    } else {
      destinations_[output].told.clear();
    }
  }
  if (!old_show) return;
  // A panel reads the names when it connects, and would go on cutting by the old numbers.
  const ApiConfig& was = old_show->nodes.at(context_.self_id).api;
  const bool renumbered = !agree(was.cameras, config().cameras) || !agree(was.outputs, config().outputs);
  bool renamed = false;
  for (const auto& [list, labels] : labels_read)
    renamed |= labels != labels_for({.command = list.first, .name_length = list.second});
  for (const Panel& panel : panels_) {
    if (renumbered || !accepts(*panel.stream)) {
      panel.stream->close();
    } else if (renamed) {
      panel.stream->send(swp08::names_updated());
    }
  }
}

bool Panels::accepts(const ByteStream& stream) const {
  return std::ranges::count(config().panels.accept, stream.peer_ip) > 0;
}

bool Panels::accept(ByteStream& stream) {
  if (!accepts(stream) || panels_.size() >= kMaxPanels) {
    context_.count_refusal(accepts(stream) ? "too_many_panels" : "panel_address");
    return false;
  }
  const auto panel = panels_.insert(panels_.end(), {++panels_ever_, &stream});
  stream.on_close = [this, panel] { panels_.erase(panel); };
  stream.on_bytes = [this, panel](Bytes bytes, ArrivedAt arrived) {
    for (const std::optional<Buffer>& data : panel->deframer.feed(bytes)) {
      panel->stream->send(data ? swp08::kAck : swp08::kNak);
      if (const auto request = data ? swp08::parse(*data) : std::nullopt) {
        serve(*panel, *request, arrived);
      } else {
        context_.count_refusal("panel_message");
      }
    }
  };
  return true;
}

void Panels::serve(Panel& panel, const swp08::Request& request, ArrivedAt arrived) {
  using enum swp08::Command;
  panel.extended |= request.extended;
  switch (request.command) {
    case kStatus:
      return panel.stream->send(swp08::controller_status());
    case kList:
      return panel.stream->send(swp08::command_list());
    case kSourceNames:
    case kDestinationNames:
      return panel.stream->send(swp08::names(request, labels_for(request)));
    case kConnect:
      return connect(panel, request, arrived);
    case kInterrogate:
      return send_tally(panel, request.point, request.extended);
    case kDump:
      return send_dump(panel, request);
    case kStore:
      return store(panel, request);
    case kGo:
      return go(panel, request, arrived);
    case kInterrogateGroup:
      return send_stored(panel, request);
    case kProtect:
    case kUnprotect:
      return protect(panel, request, arrived);
    case kInterrogateProtect:
      return send_protect(panel, kProtectTally, request);
    case kDumpProtects:
      return send_protects(panel, request);
    case kDeviceName:
      return panel.stream->send(swp08::device_name(request.device));
    default:
      return;  // A keep-alive.
  }
}

std::string Panels::operator_of(const Panel& panel) {
  return std::string(kPanelOperator) + panel.stream->peer_ip;
}

const Output* Panels::output_at(std::size_t destination) const {
  if (destination >= config().outputs.size()) return nullptr;
  const Output* output = lookup(show_->outputs, config().outputs[destination]);
  return output != nullptr && productions_.contains(output->production) ? output : nullptr;
}

const std::vector<std::string>& Panels::labels_for(const swp08::Request& request) {
  std::vector<std::string>& labels = labels_[{request.command, request.name_length}];
  if (!labels.empty()) return labels;
  const std::vector<std::string> given = names_of(*show_, config().panels.productions);
  const TokenScope scope(*show_, std::set(given.begin(), given.end()));
  const bool are_sources = request.command == swp08::Command::kSourceNames;
  const auto& things = are_sources ? config().cameras : config().outputs;
  std::vector<std::string> names = names_of(*show_, things);
  for (std::size_t number = 0; number < names.size(); ++number) {
    if (things[number] == Id{}) names[number].clear();
  }
  // What is hidden has its labels too, so that it takes no other's when it comes into sight.
  labels = label_numbers(names, are_sources ? config().camera_history : config().output_history,
                         show_->labels, request.name_length);
  for (std::size_t number = 0; number < names.size(); ++number) {
    if (scope.hides_name(names[number])) labels[number].clear();
  }
  return labels;
}

void Panels::connect(const Panel& panel, const swp08::Request& request, ArrivedAt arrived) {
  const auto done = [this, request](const Panel& asker, Outcome outcome) {
    if (outcome != Outcome::kAll) send_tally(asker, request.point, request.extended);
  };
  if (const auto takes = takes_of({&request.point, 1})) return cut(panel, *takes, arrived, done);
  context_.count_refusal("panel_connect");
  done(panel, Outcome::kNone);
}

std::optional<Panels::Takes> Panels::takes_of(Crosspoints points) {
  std::vector by_level(points.begin(), points.end());
  std::ranges::sort(by_level, {}, &swp08::Crosspoint::level);  // Sound depends on where the picture goes.
  Takes takes;
  for (const auto& [level, destination, source] : by_level) {
    const Output* output = output_at(destination);
    if (output == nullptr) return std::nullopt;
    if (level >= levels_of(*output)) continue;
    if (source >= config().cameras.size() || config().cameras[source] == Id{}) return std::nullopt;
    const std::size_t layers = output->initial.size();
    const Id numbered = config().cameras[source];
    Sources& sources = takes[output->production].changes[output->id];
    sources.resize(std::max(layers, level + 1), kNotNamed);
    sources[level] = level < layers
                         ? numbered
                         : sound_for(*output, takes[output->production].changes, level - layers, numbered);
  }
  const auto is_mistaken = [&](const auto& take) {
    return find_mistake(*show_, take.first, take.second).has_value();
  };
  if (takes.empty() || std::ranges::any_of(takes, is_mistaken)) return std::nullopt;
  return takes;
}

/// A panel that takes all levels sends a connect for each. Sound that is sent where the picture is going
/// follows it, so such a take ends a breakaway.
Id Panels::sound_for(const Output& output, const Changes& changes, std::size_t level, Id source) {
  const SoundLevel& config = output.sound.at(level);
  const Snapshot snapshot = context_.desk_handle.snapshot();
  const std::vector<Id> on_air = routed(snapshot, output.id);
  Id picture = config.layer < on_air.size() ? on_air[config.layer] : Id{};
  // A follower's picture goes with its leader's, unless it is locked or sent elsewhere.
  const OutputView* view = snapshot.view(output);
  std::vector movers{output.id};
  if (output.leader != Id{} && (view == nullptr || view->locked_by.empty()))
    movers = {output.leader, output.id};
  if (const Id* asked = lookup(destinations_[output.id].asked, config.layer)) picture = *asked;
  for (const Id mover : movers) {
    const Sources* sources = lookup(changes, mover);
    if (sources != nullptr && sources->at(config.layer) != kNotNamed) picture = sources->at(config.layer);
  }
  if (config.follow != Follow::kNothing && source == picture) return kFollow;
  const Camera* camera = lookup(show_->cameras, source);
  return camera != nullptr && camera->sound != Id{} ? camera->sound : source;
}

void Panels::cut(const Panel& panel, const Takes& takes, ArrivedAt arrived,
                 const std::function<void(const Panel&, Outcome)>& done) {
  bool is_refused = in_flight_ + takes.size() > kMaxPanelCommandsInFlight;
  for (const auto& [production, take] : takes) {
    for (const auto& [output, sources] : take.changes)
      is_refused |= is_kept_off(panel, show_->outputs.at(output));
  }
  if (is_refused) {
    context_.count_refusal("panel_connect");
    return done(panel, Outcome::kNone);
  }
  const auto results = std::make_shared<std::vector<Result>>();
  for (const auto& [production, take] : takes) {
    for (const auto& [output, sources] : take.changes) {
      for (std::size_t level = 0; level < sources.size(); ++level) {
        if (sources[level] != kNotNamed) destinations_[output].asked[level] = sources[level];
      }
    }
    submit(panel, production, take, arrived,
           [this, done, results, changes = take.changes, all = std::ssize(takes)](const Panel* asker,
                                                                                  const Answer& answer) {
             note_answer(changes, answer);
             results->push_back(answer.result);
             if (asker == nullptr || std::ssize(*results) < all) return;
             const auto are_all = [&](Result result) { return std::ranges::count(*results, result) == all; };
             done(*asker, are_all(Result::kAck)       ? Outcome::kAll
                          : are_all(Result::kRefused) ? Outcome::kNone
                                                      : Outcome::kSome);
           });
  }
}

void Panels::note_answer(const Changes& changes, const Answer& answer) {
  for (const auto& [output, sources] : changes) {
    Destination& destination = destinations_[output];
    for (std::size_t level = 0; level < sources.size(); ++level) {
      if (sources[level] == kNotNamed) continue;
      if (const Id* asked = lookup(destination.asked, level); asked != nullptr && *asked == sources[level])
        destination.asked.erase(level);
      if (answer.result != Result::kAck) continue;
      destination.acknowledged[level] = {answer.frame, sources[level]};
      destination.connect_frames.insert(answer.frame);
      // Panels wait to hear of their connect, even if it changed nothing.
      if (level < destination.told.size()) destination.told[level].reset();
    }
    announce(context_.desk_handle.snapshot(), output);
  }
}

void Panels::submit(const Panel& panel, Id production, Action action, ArrivedAt arrived,
                    std::function<void(const Panel*, const Answer&)> done) {
  ++in_flight_;
  const std::string name = operator_of(panel);
  Press press{.operator_name = name,
              .sender = name + "/swp08",
              .production = production,
              .action = std::move(action)};
  context_.desk_handle.submit(std::move(press), arrived,
                              [this, asker = panel.number, done = std::move(done)](const Answer& answer) {
                                --in_flight_;
                                const auto still = std::ranges::find(panels_, asker, &Panel::number);
                                done(still == panels_.end() ? nullptr : &*still, answer);
                              });
}

void Panels::send_tally(const Panel& panel, const swp08::Crosspoint& point, bool extended) {
  if (const auto source = source_at(context_.desk_handle.snapshot(), point.destination, point.level)) {
    panel.stream->send(
        swp08::crosspoint(swp08::Command::kTally, {point.level, point.destination, *source}, extended));
  }
}

void Panels::send_dump(const Panel& panel, const swp08::Request& request) {
  const Snapshot snapshot = context_.desk_handle.snapshot();
  std::vector<std::optional<std::size_t>> sources(config().outputs.size());
  for (std::size_t at = 0; at < sources.size(); ++at)
    sources[at] = source_at(snapshot, at, request.point.level);
  panel.stream->send(swp08::dump(request, sources));
}

std::vector<Id> Panels::routed(const Snapshot& snapshot, Id id) {
  const Output* output = lookup(snapshot.show->outputs, id);
  const auto* program = output == nullptr ? nullptr : snapshot.program(*output);
  if (program == nullptr || !productions_.contains(output->production) ||
      !snapshot.is_live(output->production))
    return {};
  Sources cameras = program->second.cameras;
  Destination& destination = destinations_[id];
  std::erase_if(destination.connect_frames, [&](FrameNumber frame) { return frame < program->first; });
  for (auto& [level, connect] : destination.acknowledged) {
    if (level >= cameras.size()) continue;
    auto& [frame, source, on_air] = connect;
    // Another's cut that airs ahead of the connect is news, and so then is the connect when it airs.
    const bool has_cut = std::exchange(on_air, cameras[level]).value_or(cameras[level]) != cameras[level];
    if (has_cut && !destination.connect_frames.contains(program->first)) frame = 0;
    // A view from after that frame lacks the cut only if the output has begun afresh.
    const bool is_void = snapshot.views->at(output->production).view->changed >= frame &&
                         !snapshot.view(*output)->cuts.contains(frame);
    if (frame > program->first && !is_void) cameras[level] = source;
  }
  const auto layers = cameras_in(*output, cameras);
  std::vector<Id> numbered(layers.begin(), layers.end());
  for (std::size_t level = 0; level < output->sound.size() && layers.size() == output->initial.size();
       ++level)
    numbered.push_back(numbered_source(*snapshot.show, *output, cameras, level));
  return numbered;
}

std::size_t Panels::number_of(Id source) const {
  if (const std::size_t* number = lookup(sources_, source)) return *number;
  return config().cameras.size() <= swp08::kLastPlainSource ? swp08::kLastPlainSource : swp08::kLastSource;
}

std::optional<std::size_t> Panels::source_at(const Snapshot& snapshot, std::size_t destination,
                                             std::size_t level) {
  if (destination >= config().outputs.size()) return std::nullopt;
  const std::vector<Id> cameras = routed(snapshot, config().outputs[destination]);
  return level < cameras.size() ? std::optional(number_of(cameras[level])) : std::nullopt;
}

void Panels::announce() {
  context_.status->set("desk_panels", static_cast<double>(panels_.size()));
  const Snapshot snapshot = context_.desk_handle.snapshot();
  for (const Id id : productions_) {
    context_.desk_handle.follow(id);
    const Production& production = show_->productions.at(id);
    if (!view_events_.has_news(snapshot, production)) continue;
    for (const Id output : production.outputs) {
      announce(snapshot, output);
      announce_protect(snapshot, output);
    }
  }
}

void Panels::announce(const Snapshot& snapshot, Id output) {
  const std::size_t* number = lookup(destination_numbers_, output);
  if (number == nullptr) return;
  const std::vector<Id> cameras = routed(snapshot, output);
  auto& told = destinations_[output].told;
  told.resize(cameras.size());
  for (std::size_t level = 0; level < cameras.size(); ++level) {
    const std::size_t source = number_of(cameras[level]);
    if (std::exchange(told[level], source) == source) continue;
    for (const Panel& panel : panels_) {
      panel.stream->send(
          swp08::crosspoint(swp08::Command::kConnected, {level, *number, source}, panel.extended));
    }
  }
}

}  // namespace framelock
