add_layer(tcp DEPENDS haul_wire haul_congestion)
