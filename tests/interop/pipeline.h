#pragma once

#include <gst/gst.h>

#include <stdexcept>
#include <string>

namespace framelock::interop {

/// A GStreamer pipeline, written as for gst-launch.
class Pipeline {
 public:
  explicit Pipeline(const std::string& description) {
    gst_init(nullptr, nullptr);
    GError* error = nullptr;
    pipeline_ = gst_parse_launch(description.c_str(), &error);
    if (error != nullptr) throw std::runtime_error(description + ": " + error->message);
  }
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  ~Pipeline() {
    stop();
    gst_object_unref(pipeline_);
  }

  /// Null if there is none. It lives as long as the pipeline.
  GstElement* element(const char* name) const {
    GstElement* const found = gst_bin_get_by_name(GST_BIN(pipeline_), name);
    if (found != nullptr) gst_object_unref(found);
    return found;
  }
  void play() { gst_element_set_state(pipeline_, GST_STATE_PLAYING); }
  void stop() { gst_element_set_state(pipeline_, GST_STATE_NULL); }

 private:
  GstElement* pipeline_;
};

}  // namespace framelock::interop
